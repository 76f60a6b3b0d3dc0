package devcluster

import "syscall"

func setKillOnParentExit(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }
