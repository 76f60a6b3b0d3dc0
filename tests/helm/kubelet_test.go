//go:build integration && linux

package helm

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const probeInterval = 500 * time.Millisecond

// podObject is the part of a pod that the stand-in for the kubelet implements.
type podObject struct {
	Metadata objectMetadata
	Spec     struct {
		NodeName                      string
		HostNetwork                   bool
		TerminationGracePeriodSeconds int
		Volumes                       []volumeSpec
		Containers                    [1]containerSpec
	}
	Status struct {
		PodIP      string
		Conditions []podCondition
	}
}

type podCondition struct{ Type, Status string }

type containerSpec struct {
	Image         string
	Command, Args []string
	Env           []struct {
		Name, Value string
		ValueFrom   struct{ FieldRef struct{ FieldPath string } }
	}
	VolumeMounts                                []struct{ Name, MountPath string }
	StartupProbe, LivenessProbe, ReadinessProbe *probeSpec
	Lifecycle                                   struct {
		PreStop struct{ Sleep struct{ Seconds int } }
	}
}

type probeSpec struct {
	HTTPGet struct {
		Scheme, Host, Path string
		Port               int
	}
}

var probeClient = &http.Client{
	Timeout:   5 * time.Second,
	Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}, // A kubelet verifies no certificate.
}

func (p *probeSpec) isPassing(ip string) bool {
	if p == nil {
		return true
	}
	address := net.JoinHostPort(cmp.Or(p.HTTPGet.Host, ip), strconv.Itoa(p.HTTPGet.Port))
	response, err := probeClient.Get(strings.ToLower(p.HTTPGet.Scheme) + "://" + address + p.HTTPGet.Path)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (p *podObject) getPath() string {
	return "/api/v1/namespaces/" + p.Metadata.Namespace + "/pods/" + p.Metadata.Name
}

func (c *testCluster) listPods() ([]*podObject, error) {
	var list struct{ Items []*podObject }
	err := c.callAPI(http.MethodGet, "/api/v1/pods", nil, &list)
	return list.Items, err
}

// startKubelet runs each scheduled pod as a process with a new IP address. A process that exits by itself fails the test.
func (c *testCluster) startKubelet(image containerImage) {
	deleteFuncs := map[string]context.CancelFunc{}
	c.startLoop(pollInterval, func() error {
		pods, err := c.listPods()
		for _, pod := range pods {
			uid := pod.Metadata.UID
			if pod.Spec.NodeName == "" {
				continue
			}
			if deleteFuncs[uid] == nil {
				podContext, cancel := context.WithCancel(c.ctx)
				deleteFuncs[uid] = cancel
				hostNumber := len(deleteFuncs) + 1
				c.tasks.Go(func() {
					if err := c.runPod(podContext, pod, image, hostNumber); err != nil {
						c.reportFailure(fmt.Errorf("pod=%s: %w", pod.Metadata.Name, err))
					}
				})
			}
			if pod.Metadata.DeletionTimestamp != "" {
				deleteFuncs[uid]()
			}
		}
		return err
	})
}

// runPod runs the pod until podContext ends, and then completes its deletion.
func (c *testCluster) runPod(podContext context.Context, pod *podObject, image containerImage, hostNumber int) error {
	podSandbox, err := c.createSandbox(pod, image, hostNumber)
	if err != nil {
		return err
	}
	if err := c.publishSandbox(pod, podSandbox); err != nil {
		return err
	}
	log, err := os.Create(c.locateFile(pod.Metadata.Name + "-" + strconv.Itoa(hostNumber) + ".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	container := pod.Spec.Containers[0]
	if container.Command == nil {
		container.Command = image.Config.Entrypoint
	}
	command := exec.CommandContext(c.ctx, "bash", slices.Concat([]string{podSandbox.launcherFile}, container.Command, container.Args)...)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return err
	}
	context.AfterFunc(podContext, func() {
		// A signal fails only if the process has exited.
		time.AfterFunc(time.Duration(container.Lifecycle.PreStop.Sleep.Seconds)*time.Second, func() { _ = command.Process.Signal(syscall.SIGTERM) })
		time.AfterFunc(time.Duration(pod.Spec.TerminationGracePeriodSeconds)*time.Second, func() { _ = command.Process.Kill() })
	})
	if err := c.superviseProcess(pod, podSandbox, command); err != nil {
		return err
	}
	if podContext.Err() == nil {
		return errors.New("the process exited before the pod's deletion")
	}
	if !pod.Spec.HostNetwork {
		if err := c.runCommands("ip -n " + pod.Metadata.UID + " link delete eth0"); err != nil {
			return err
		}
	}
	return c.callAPI(http.MethodDelete, pod.getPath(), object{"gracePeriodSeconds": 0}, nil)
}

// superviseProcess keeps the pod's status and volumes current, and returns the result of the process.
func (c *testCluster) superviseProcess(pod *podObject, podSandbox *sandbox, command *exec.Cmd) error {
	exited := make(chan error, 1)
	c.tasks.Go(func() { exited <- command.Wait() })
	container, hasStarted, reportedReadiness := pod.Spec.Containers[0], false, ""
	probeTicks, volumeTicks := time.Tick(probeInterval), time.Tick(4*probeInterval)
	for {
		select {
		case err := <-exited:
			return err
		case <-volumeTicks:
			if err := ignoreNotFound(c.updateVolumes(podSandbox)); err != nil {
				return err
			}
		case <-probeTicks:
			hasStarted = hasStarted || container.StartupProbe.isPassing(podSandbox.ip) && container.LivenessProbe.isPassing(podSandbox.ip)
			readiness := "False"
			if hasStarted && container.ReadinessProbe.isPassing(podSandbox.ip) {
				readiness = "True"
			}
			if readiness == reportedReadiness {
				continue
			}
			reportedReadiness = readiness
			condition := object{"type": "Ready", "status": readiness, "lastTransitionTime": time.Now().Format(time.RFC3339)}
			status := object{"phase": "Running", "podIP": podSandbox.ip, "conditions": []object{condition}}
			if err := c.callAPI(http.MethodPatch, pod.getPath()+"/status", object{"status": status}, nil); err != nil {
				return err
			}
		}
	}
}
