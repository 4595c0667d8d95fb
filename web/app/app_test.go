package app

import (
	"encoding/json"
	"html"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/user/network"
)

func cluster(verifier string) *network.Network {
	return &network.Network{
		Genesis: devnet.Sample(time.Second), Verifiers: []string{verifier},
		Ledger: []string{"https://l:7100"}, Sequencers: []string{"https://s/api/"}, Relays: []string{"https://r:7500"},
	}
}

func get(site *Site, path string, header http.Header) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodGet, path, nil)
	request.Header = header
	got := httptest.NewRecorder()
	site.Handler().ServeHTTP(got, request)
	return got
}

func TestThePolicyNamesOnlyTheNodesAndHoldsOnAnyHost(t *testing.T) {
	site, err := New(cluster("127.0.0.1:7400"), Options{})
	require.NoError(t, err)
	page := get(site, "/", nil)
	policy, framed := strings.CutSuffix(page.Header().Get("Content-Security-Policy"), "; frame-ancestors 'none'")
	require.True(t, framed)
	require.Regexp(t, `^default-src 'none'; script-src 'self';.* connect-src 'self' https://l:7100 https://s http://127.0.0.1:7400 wss://r:7500 https://r:7500$`, policy)
	require.Contains(t, html.UnescapeString(page.Body.String()), `http-equiv="Content-Security-Policy" content="`+policy+`"`)
	require.Equal(t, http.StatusNotFound, get(site, FaucetPath, nil).Code)
}

func TestNodesThatNoPhoneCouldCallAreRefused(t *testing.T) {
	for address, want := range map[string]string{
		"v:7400":                  "has no TLS",
		"https://[::1]:7400":      "cannot name",
		"https://v; script-src *": "cannot name",
	} {
		_, err := New(cluster(address), Options{})
		require.ErrorContains(t, err, want, address)
	}
}

func TestTheOperatorsTextStaysText(t *testing.T) {
	const contact = `"><script>alert('ü')</script> &amp;`
	site, err := New(cluster("https://v"), Options{Contact: contact})
	require.NoError(t, err)
	content := regexp.MustCompile(`name="quayside" content="([^"<>]*)"`).FindSubmatch(site.Files[Index])[1]
	var told settings
	require.NoError(t, json.Unmarshal([]byte(html.UnescapeString(string(content))), &told))
	require.Equal(t, contact, told.Contact)
}

func TestTheFirstPageIsSmallAndComesOnlyOnce(t *testing.T) {
	const mostBytes = 140_000 // 0.7 s at 1.6 Mbit/s
	site, err := New(cluster("https://v"), Options{})
	require.NoError(t, err)
	total := 0
	for _, named := range regexp.MustCompile(`(?:href|src)="([^"]+)"`).FindAllStringSubmatch(string(site.Files[Index]), -1) {
		got := get(site, "/"+named[1], http.Header{"Accept-Encoding": {"gzip"}})
		require.Equal(t, http.StatusOK, got.Code, named[1])
		total += got.Body.Len()
		again := get(site, "/"+named[1], http.Header{"If-None-Match": got.Header().Values("ETag")})
		require.Equal(t, http.StatusNotModified, again.Code, named[1])
	}
	require.Positive(t, total)
	require.Less(t, total, mostBytes)
}
