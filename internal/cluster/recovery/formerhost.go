package recovery

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// The machine from which a disk was copied keeps its high-water mark until it reboots, and could resume the history that
// trusting the copy abandons. See journal/trusted-disk-former-host.md.

const hostRecordInterval = 200 * time.Millisecond

// RecordHost writes this machine's name to HostFile once the other voters know the store's incarnation, which ends the
// former host's. It returns then, or when ctx ends.
func (m *Manager) RecordHost(ctx context.Context) {
	if m.options.Store == nil {
		return
	}
	for slices.ContainsFunc(m.options.Store.Host().Replicas(), func(replica *multiraft.Replica) bool { return !replica.IsVerified() }) {
		if !wakeup.Sleep(ctx, hostRecordInterval) {
			return
		}
	}
	own, recorded, err := m.readHosts()
	if err == nil && recorded != own {
		err = atomicfile.Write(m.options.HostFile, []byte(own), 0o600)
	}
	if err != nil {
		m.options.Logger.Warn("the host name was not recorded", "path", m.options.HostFile, "error", err)
	}
}

// readHosts returns an empty recorded name if the disk has none.
func (m *Manager) readHosts() (own, recorded string, err error) {
	content, err := os.ReadFile(m.options.HostFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", "", err
	}
	own, err = os.Hostname()
	return own, string(content), err
}

// findFormerHost returns the other machine on which the disk was last verified, or "".
func (m *Manager) findFormerHost() (string, error) {
	own, recorded, err := m.readHosts()
	if recorded == own {
		return "", err
	}
	return recorded, err
}

// listFormerHosts returns those of the stores that have a replica of one of groups, by node name.
func (s inventory) listFormerHosts(groups []uint32) map[string]string {
	hosts := map[string]string{}
	for _, answer := range s {
		if answer.GetFormerHost() != "" && slices.ContainsFunc(groups, func(group uint32) bool { return answer.Replicas[group] != nil }) {
			hosts[answer.Node.GetName()] = answer.GetFormerHost()
		}
	}
	return hosts
}

func newFormerHostsError(hosts map[string]string) error {
	return apierror.New(reasonPrecondition, "disks were last verified on other machines, which could resume the abandoned history: "+
		"former_hosts=%q; power them off or reboot them, and set former_hosts_stopped (--former-hosts-stopped)", hosts)
}
