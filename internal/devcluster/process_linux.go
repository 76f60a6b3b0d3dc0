package devcluster

import "syscall"

// canHoldPorts is true because a listener with SO_REUSEADDR may bind a port to which another such
// socket is bound, provided that the other does not listen.
const canHoldPorts = true

func setKillOnParentExit(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }
