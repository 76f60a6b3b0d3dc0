package pki

import "time"

// Status describes the loaded files, for metrics.
type Status struct {
	// Expiries holds the earliest expiry of the own certificate and its intermediates under "certificate", and that of
	// each CA file under "live_ca" and "vault_ca".
	Expiries map[string]time.Time
	// ReloadFailed reports that the files on disk are not the ones in effect.
	ReloadFailed bool
}

// Status returns the state of the last reload.
func (c *Credentials) Status() Status {
	current := c.current.Load()
	status := Status{Expiries: map[string]time.Time{}, ReloadFailed: c.reloadFailed.Load()}
	if len(current.chain) > 0 {
		status.Expiries["certificate"] = findEarliestExpiry(current.chain)
	}
	for domain, authorities := range current.authorities {
		if len(authorities) > 0 {
			status.Expiries[string(domain)+"_ca"] = findEarliestExpiry(authorities)
		}
	}
	return status
}
