package operate

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestAlertsOfNeglect(t *testing.T) {
	devnettest.Parallel(t)
	if _, err := exec.LookPath("prometheus"); err != nil && os.Getenv("CI") == "" {
		t.Skip("prometheus is not installed, so the alert rules are not tested")
	}
	s := found(t, 1, "limits.block_signatures=600", "limits.inbox_items=16")
	s.run("key", "new", "empty.key")
	_, unfunded := s.watch("challenger", "--key", "empty.key")
	traffic, p := s.pay(), s.monitor(unfunded)
	p.expect("ChallengerUnstaked")

	t.Log("a certificate has ten days left")
	s.shorten("verifier0", 10*24*time.Hour)
	s.restart(s.node("verifier0"))
	p.expect("CertificateExpiring")
	require.Len(t, p.query("instance", `ALERTS{alertname="CertificateExpiring"}`), 1)

	t.Log("the ledger halts for over a minute, with payments waiting")
	require.NotContains(t, p.fired(), "Overloaded")
	s.node("ledger1").Kill()
	s.node("ledger3").Kill()
	p.expect("PostingStalled", "Overloaded", "NodeNotReady")
	s.start(s.Nodes...)
	traffic.finish()

	t.Log("the sequencers all forget what they have posted")
	require.NotContains(t, p.fired(), "ForeignChunk")
	for _, n := range s.Of(deploy.Sequencer) {
		require.NoError(t, n.Wipe())
	}
	s.start(s.Nodes...)
	p.expect("ForeignChunk")
}

// shorten signs a node's certificate again, with less time to live.
func (s *site) shorten(node string, life time.Duration) {
	ca, err := tls.LoadX509KeyPair(s.path("cluster", "ca.pem"), s.path("cluster", "ca.key"))
	require.NoError(s.t, err)
	path := s.path("machines", node, "tls.pem")
	old, err := tls.LoadX509KeyPair(path, s.path("machines", node, "tls.key"))
	require.NoError(s.t, err)
	old.Leaf.NotAfter = time.Now().Add(life)
	signed, err := x509.CreateCertificate(rand.Reader, old.Leaf, ca.Leaf, old.Leaf.PublicKey, ca.PrivateKey)
	require.NoError(s.t, err)
	require.NoError(s.t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), 0o644))
}

func TestEveryAlertIsExpectedToFire(t *testing.T) {
	var tests []byte
	for _, pattern := range []string{"*_test.go", "testdata/*.yml"} {
		files, _ := filepath.Glob(pattern)
		for _, file := range files {
			text, err := os.ReadFile(file)
			require.NoError(t, err)
			tests = append(tests, text...)
		}
	}
	rules, err := os.ReadFile("../../internal/ops/deploy/alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`- alert: (\w+)`).FindAllSubmatch(rules, -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		if !regexp.MustCompile(`(p\.expect\(|alertstate="firing").*\b` + string(name[1]) + `\b`).Match(tests) {
			t.Errorf("no test sees %s fire", name[1])
		}
	}
}
