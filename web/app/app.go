// Package app holds the phone app: static files that keep a user's keys in the browser, and call the nodes directly.
//
// Whoever serves the files can have those keys sign anything. So no node serves them, and their
// content policy runs no script from anywhere else. `npm run build` bundles src/ into static/, which is
// committed and embedded. [New] adds the one file that differs between chains, index.html.
package app

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"html/template"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/user/network"
)

// Index is the file that holds a chain's settings.
const Index = "index.html"

var (
	//go:embed static
	static embed.FS
	//go:embed index.html
	indexTemplate string

	// policyHost is what a content policy can name. That leaves out IPv6 addresses.
	policyHost = regexp.MustCompile(`^[A-Za-z0-9.-]+(:\d+)?$`)
)

// Options are an operator's choices.
type Options struct {
	// Contact tells a new user whom to send the sign-up code to.
	Contact string
	// Faucet has the app ask for test money at [FaucetPath].
	Faucet bool
}

// settings are read by src/settings.ts.
type settings struct {
	ChainID    string   `json:"chainId"`
	Devnet     bool     `json:"devnet"`
	Ledger     []string `json:"ledger"`
	Sequencers []string `json:"sequencers"`
	Verifiers  []string `json:"verifiers"`
	Gateways   []string `json:"gateways,omitempty"`
	Relays     []string `json:"relays,omitempty"`
	Contact    string   `json:"contact"`
	Faucet     bool     `json:"faucet"`
}

// Site is the app for one chain.
type Site struct {
	Files  map[string][]byte
	policy string
}

// New returns the app that calls n's nodes, and no others.
func New(n *network.Network, o Options) (*Site, error) {
	if len(n.Ledger) == 0 || len(n.Sequencers)+len(n.Gateways) == 0 || len(n.Verifiers) == 0 {
		return nil, fmt.Errorf("the app needs a ledger node, a sequencer and a verifier in %s", network.FileName)
	}
	policy, err := policyFor(n)
	if err != nil {
		return nil, err
	}
	told, err := json.Marshal(settings{
		ChainID: n.Genesis.ID().String(), Devnet: n.Genesis.Devnet, Contact: o.Contact, Faucet: o.Faucet,
		Ledger: urls(n.Ledger), Sequencers: urls(n.Sequencers), Verifiers: urls(n.Verifiers), Gateways: urls(n.Gateways), Relays: urls(n.Relays),
	})
	if err != nil {
		return nil, err
	}
	// main.js imports these. Naming them in the page saves a round trip.
	chunks, err := fs.Glob(static, "static/chunk-*.js")
	if err != nil {
		return nil, err
	}
	for i, chunk := range chunks {
		chunks[i] = path.Base(chunk)
	}
	var index bytes.Buffer
	page := template.Must(template.New(Index).Parse(indexTemplate))
	if err := page.Execute(&index, map[string]any{"Policy": policy, "Settings": string(told), "Chunks": chunks}); err != nil {
		return nil, err
	}
	site := &Site{Files: map[string][]byte{Index: index.Bytes()}, policy: policy}
	entries, err := static.ReadDir("static")
	for _, entry := range entries {
		if site.Files[entry.Name()], err = static.ReadFile("static/" + entry.Name()); err != nil {
			break
		}
	}
	return site, err
}

func urls(addresses []string) []string {
	all := make([]string, len(addresses))
	for i, address := range addresses {
		all[i] = call.URL(address)
	}
	return all
}

func policyFor(n *network.Network) (string, error) {
	sources := []string{"'self'"}
	for _, address := range slices.Concat(n.Ledger, n.Takers(), n.Verifiers, n.Relays) {
		node, err := url.Parse(call.URL(address))
		if err != nil || !policyHost.MatchString(node.Host) {
			return "", fmt.Errorf("a browser's content policy cannot name %q: give that node a host name or an IPv4 address", address)
		}
		if node.Scheme != "https" && (node.Scheme != "http" || !isLocal(node.Hostname())) {
			return "", fmt.Errorf("node %s has no TLS, and a browser calls only https:// addresses from a secure page", address)
		}
		if slices.Contains(n.Relays, address) {
			sources = append(sources, strings.Replace(node.Scheme, "http", "ws", 1)+"://"+node.Host)
		}
		sources = append(sources, node.Scheme+"://"+node.Host)
	}
	return "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; font-src 'self'; manifest-src 'self'; " +
		"base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; connect-src " + strings.Join(sources, " "), nil
}

func isLocal(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

// Handler serves the files, compressed. The app's own routes are fragments, such as /#/pay.
func (s *Site) Handler() http.Handler {
	mux := http.NewServeMux()
	for name, content := range s.Files {
		tag := fmt.Sprintf(`W/"%x"`, sha256.Sum256(content))
		serve := func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", s.policy+"; frame-ancestors 'none'")
			w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Cache-Control", "no-cache") // an upgrade keeps the files' names
			w.Header().Set("ETag", tag)
			http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
		}
		mux.HandleFunc("GET /"+name, serve)
		if name == Index {
			mux.HandleFunc("GET /{$}", serve)
		}
	}
	return gzhttp.GzipHandler(mux)
}
