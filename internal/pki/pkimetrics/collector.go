// Package pkimetrics exports certificate metrics. It is separate from pki so that the public client
// does not depend on the Prometheus library.
package pkimetrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessaly/registry/internal/pki"
)

type collector struct {
	credentials  *pki.Credentials
	expiry       *prometheus.Desc
	reloadFailed *prometheus.Desc
}

// NewCollector returns the expiry and reload metrics of credentials.
func NewCollector(credentials *pki.Credentials) prometheus.Collector {
	return &collector{
		credentials: credentials,
		expiry: prometheus.NewDesc("tessaly_certificate_expiry_timestamp_seconds",
			"Earliest expiry among the certificates of a file.", []string{"file"}, nil),
		reloadFailed: prometheus.NewDesc("tessaly_certificate_reload_failed",
			"1 if the TLS files on disk are invalid and their previous version is in effect.", nil, nil),
	}
}

func (c *collector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- c.expiry
	descriptions <- c.reloadFailed
}

func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	status := c.credentials.Status()
	for file, expiry := range status.Expiries {
		metrics <- prometheus.MustNewConstMetric(c.expiry, prometheus.GaugeValue, float64(expiry.Unix()), file)
	}
	var failed float64
	if status.ReloadFailed {
		failed = 1
	}
	metrics <- prometheus.MustNewConstMetric(c.reloadFailed, prometheus.GaugeValue, failed)
}
