package deploy

import (
	_ "embed" // for the alert rules
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/network"
)

// Prometheus's files in a cluster's folder.
const (
	scrapeFile = "prometheus.yml"
	alertsFile = "alerts.yml"
)

//go:embed alerts.yml
var alerts []byte

const scrapeText = `global:
  scrape_interval: 2s
  evaluation_interval: 2s
rule_files:
  - ` + alertsFile + `
scrape_configs:
  - job_name: quayside
`

// writeMonitoring writes a Prometheus configuration that scrapes every node, and the alert rules.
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
	return errors.Join(
		durable.ReplaceBytes(filepath.Join(dir, scrapeFile), 0o644, text),
		durable.ReplaceBytes(filepath.Join(dir, alertsFile), 0o644, alerts))
}
