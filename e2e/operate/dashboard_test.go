package operate

import (
	"encoding/json"
	"os"
	"regexp"
	"strings"

	"github.com/stretchr/testify/require"
)

// checkDashboard has Prometheus run every query of the dashboard that init wrote. Each must parse and
// give something, and so must each selector in it, so one that names a metric or a label that no node has fails.
func (p prometheus) checkDashboard() {
	text, err := os.ReadFile(p.path("cluster", "dashboard.json"))
	require.NoError(p.t, err)
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	require.NoError(p.t, json.Unmarshal(text, &dashboard))
	require.NotEmpty(p.t, dashboard.Panels)
	grafana := strings.NewReplacer("$__rate_interval", "1h", "$node", ".*")
	for _, panel := range dashboard.Panels {
		require.NotEmpty(p.t, panel.Targets, panel.Title)
		for _, target := range panel.Targets {
			query := grafana.Replace(target.Expr)
			for _, part := range append(regexp.MustCompile(`(quayside|process)_\w+(\{.*?\})?`).FindAllString(query, -1), query) {
				require.NotEmpty(p.t, p.query("node", part), "the panel %q reads %s, which no node has", panel.Title, part)
			}
		}
	}
	for _, metric := range regexp.MustCompile(`label_values\((\w+), node\)`).FindAllSubmatch(text, -1) {
		require.Contains(p.t, p.query("node", string(metric[1])), "gateway0")
	}
}
