package deploy

import (
	_ "embed" // for the alert rules and the dashboard
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/user/network"
)

// Prometheus's and Grafana's files in a cluster's folder.
const (
	scrapeFile    = "prometheus.yml"
	alertsFile    = "alerts.yml"
	dashboardFile = "dashboard.json"
	// receiversFile is the operator's to edit, so it is written only once.
	receiversFile = "alertmanagers.yml"
)

//go:embed alerts.yml
var alerts []byte

//go:embed dashboard.json
var dashboard []byte

const scrapeText = `global:
  scrape_interval: 2s
  evaluation_interval: 2s
rule_files:
  - ` + alertsFile + `
alerting:
  alertmanagers:
    - file_sd_configs:
        - files: [` + receiversFile + `]
scrape_configs:
  - job_name: quayside
`

const receiversText = `# Where Prometheus sends alerts. This is an Alertmanager on the same machine, at its usual port.
# Prometheus notices a change to this file, and quayside configure leaves it alone.
- targets: ["127.0.0.1:9093"]
`

// writeMonitoring writes a Prometheus configuration that scrapes every node and sends alerts on, the alert rules and the dashboard.
func writeMonitoring(dir string, nodes []*Node) error {
	text := []byte(scrapeText)
	if nodes[0].TLSHost != "" {
		text = fmt.Appendf(text, "    scheme: https\n    tls_config:\n      ca_file: %s\n", network.CAFile)
	}
	text = append(text, "    static_configs:\n"...)
	for _, node := range nodes {
		text = fmt.Appendf(text, "      - {targets: [%q], labels: {node: %s, role: %s}}\n",
			strings.TrimPrefix(node.Client.Address, httpsPrefix), node.Name, node.Role)
	}
	receivers := filepath.Join(dir, receiversFile)
	_, err := os.Stat(receivers)
	if errors.Is(err, os.ErrNotExist) {
		err = disk.ReplaceBytes(receivers, 0o644, []byte(receiversText))
	}
	return errors.Join(err,
		disk.ReplaceBytes(filepath.Join(dir, scrapeFile), 0o644, text),
		disk.ReplaceBytes(filepath.Join(dir, dashboardFile), 0o644, dashboard),
		disk.ReplaceBytes(filepath.Join(dir, alertsFile), 0o644, alerts))
}
