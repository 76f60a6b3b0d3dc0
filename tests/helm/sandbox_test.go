//go:build integration && linux

package helm

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// sandbox is a pod's root directory and network namespace.
type sandbox struct {
	ip string
	// launcherFile is a script that runs its arguments in the pod.
	launcherFile string
	volumes      []*projectedVolume
}

func quoteWords(words ...string) string {
	quoted := make([]string, len(words))
	for index, word := range words {
		quoted[index] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return strings.Join(quoted, " ")
}

// runCommands is runScript for background tasks.
func (c *testCluster) runCommands(commands ...string) error {
	command := exec.CommandContext(c.ctx, "bash", "-ec", strings.Join(commands, "\n"))
	command.Dir = c.directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", commands, err, output)
	}
	return nil
}

// createSandbox gives the pod the IP address that ends in hostNumber.
func (c *testCluster) createSandbox(pod *podObject, image containerImage, hostNumber int) (*sandbox, error) {
	uid, namespace := pod.Metadata.UID, pod.Metadata.Namespace
	root := c.locateFile(uid)
	result := &sandbox{ip: hostIP, launcherFile: root + ".sh"}
	setup := []string{quoteWords("cp", "-al", "image", root)}
	mounts := []string{quoteWords("mount", "--bind", root, root), quoteWords("mount", "--rbind", "/proc", root+"/proc")}
	for _, mount := range pod.Spec.Containers[0].VolumeMounts {
		volume := pod.Spec.Volumes[slices.IndexFunc(pod.Spec.Volumes, func(volume volumeSpec) bool { return volume.Name == mount.Name })]
		source, target := root+"."+mount.Name, root+mount.MountPath
		if volume.PersistentVolumeClaim != nil {
			source = c.locateFile("claims", namespace, volume.PersistentVolumeClaim.ClaimName)
		}
		setup = append(setup, quoteWords("mkdir", "-p", source, target))
		switch {
		case volume.Projected != nil:
			result.volumes = append(result.volumes, &projectedVolume{namespace: namespace, directory: target, sources: volume.Projected.Sources})
		case volume.EmptyDir != nil && volume.EmptyDir.Medium == "Memory":
			mounts = append(mounts, quoteWords("mount", "-t", "tmpfs", "tmpfs", target))
		default:
			mounts = append(mounts, quoteWords("mount", "--bind", source, target))
		}
	}
	var networkCommand []string
	if !pod.Spec.HostNetwork {
		result.ip, networkCommand = fmt.Sprint("192.0.2.", hostNumber), []string{"nsenter", "--net=/run/netns/" + uid}
		setup = append(setup, "ip netns add "+uid,
			fmt.Sprintf("ip link add name pod%d up master bridge0 type veth peer name eth0 netns %s", hostNumber, uid),
			fmt.Sprintf("ip -n %s -batch - <<< $'address add %s/24 dev eth0\\nlink set eth0 up\\nlink set lo up'", uid, result.ip))
	}
	containerCommand, err := buildContainerCommand(pod, image, root)
	if err != nil {
		return nil, err
	}
	mounts = append(mounts, quoteWords("mount", "-o", "remount,bind,ro", root), "exec "+quoteWords(containerCommand...)+` "$@"`)
	launcher := quoteWords(append(networkCommand, "unshare", "--mount", "bash", "-ec", strings.Join(mounts, "\n"), "launcher")...)
	if err := os.WriteFile(result.launcherFile, []byte("exec "+launcher+` "$@"`), 0o600); err != nil {
		return nil, err
	}
	return result, c.runCommands(setup...)
}

// buildContainerCommand returns a command that runs its arguments with the container's environment, user and root.
func buildContainerCommand(pod *podObject, image containerImage, root string) ([]string, error) {
	command := append([]string{"env", "-i", "GOMAXPROCS=2"}, image.Config.Env...)
	for _, variable := range pod.Spec.Containers[0].Env {
		if variable.ValueFrom.FieldRef.FieldPath == "metadata.name" {
			variable.Value = pod.Metadata.Name
		}
		command = append(command, variable.Name+"="+variable.Value)
	}
	user, group, _ := strings.Cut(image.Config.User, ":")
	unshare, err := exec.LookPath("unshare")
	return append(command, unshare, "--map-user="+user, "--map-group="+group, "--root="+root), err
}

func (c *testCluster) updateVolumes(podSandbox *sandbox) error {
	for _, volume := range podSandbox.volumes {
		if err := c.updateVolume(volume); err != nil {
			return err
		}
	}
	return nil
}

// publishSandbox waits for the sources of the pod's volumes, and then makes the pod the target of scriptPrelude.
func (c *testCluster) publishSandbox(pod *podObject, podSandbox *sandbox) error {
	for err := c.updateVolumes(podSandbox); err != nil; err = c.updateVolumes(podSandbox) {
		if ignoreNotFound(err) != nil {
			return err
		}
		time.Sleep(pollInterval)
	}
	labels := pod.Metadata.Labels
	alias := fmt.Sprintf("%s.%s-%s", pod.Metadata.Namespace, labels["app.kubernetes.io/instance"], labels["app.kubernetes.io/component"])
	return c.runCommands(quoteWords("ln", "-sf", podSandbox.launcherFile, alias))
}
