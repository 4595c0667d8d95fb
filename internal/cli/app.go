package cli

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
	"github.com/tidewell/quayside/internal/user/sheet"
	"github.com/tidewell/quayside/web/app"
)

type appCmd struct {
	Serve    appServeCmd    `cmd:"" help:"Serve the phone app."`
	Export   appExportCmd   `cmd:"" help:"Write the phone app's files, for any static host."`
	SpareKey appSpareKeyCmd `cmd:"" help:"Turn the app's printed spare key into a key file."`
}

type appFlags struct {
	networkFlag
	Contact string `placeholder:"TEXT" help:"Whom a new user sends the sign-up code to, such as an e-mail address."`
}

type appServeCmd struct {
	appFlags
	Listen  string `default:"127.0.0.1:7600" help:"The address to serve it on."`
	TLSCert string `and:"tls" type:"existingfile" placeholder:"PEM" help:"A certificate that phones trust. Without one, put an HTTPS proxy in front."`
	TLSKey  string `and:"tls" type:"existingfile" placeholder:"PEM" help:"Its private key."`
	Faucet  string `type:"path" placeholder:"KEY" help:"On a devnet, give every user an account and test money from this key."`
}

func (appServeCmd) Help() string {
	return "Whoever controls this server can spend its users' money, so give it a machine and a name of its own. See docs/operators/app-hosting.md.\n\n" +
		"Example:\n\n  quayside app serve --network public --listen :443 --tls-cert app.pem --tls-key app-key.pem --contact accounts@example.com"
}

func (c appServeCmd) Run(ctx context.Context, out *Output) error {
	n, err := c.load()
	if err != nil {
		return err
	}
	return c.serve(ctx, n, func() {
		out.Progress("Serving the app of chain %s on %s. Ctrl-C stops it.", n.Genesis.ID(), c.Listen)
	})
}

func (c appServeCmd) serve(ctx context.Context, n *network.Network, starting func()) error {
	site, err := app.New(n, app.Options{Contact: c.Contact, Faucet: c.Faucet != ""})
	if err != nil {
		return usage(err)
	}
	server := serve.New(n.Genesis.ID(), func() error { return nil })
	server.Mux.Handle("/", site.Handler())
	if c.Faucet != "" {
		if !n.Genesis.Devnet {
			return usage(errors.New("--faucet gives money to anyone who asks, so it works only on a devnet; open accounts with `quayside onboard`"))
		}
		key, err := client.ReadKey(c.Faucet)
		if err != nil {
			return err
		}
		chain, err := client.New(n)
		if err != nil {
			return err
		}
		defer chain.Close()
		server.Mux.Handle("POST "+app.FaucetPath, app.Faucet(chain, key))
	}
	starting()
	return server.Run(ctx, serve.Config{Listen: c.Listen, TLSCert: c.TLSCert, TLSKey: c.TLSKey})
}

type appExportCmd struct {
	appFlags
	Dir string `arg:"" type:"path" help:"The folder to write them to."`
}

func (appExportCmd) Help() string {
	return "Serve them over HTTPS, from a name that serves nothing else. Export again when a node's address or the release changes.\n\n" +
		"Example:\n\n  quayside app export site --network public --contact accounts@example.com"
}

func (c appExportCmd) Run(out *Output) error {
	n, err := c.load()
	if err != nil {
		return err
	}
	site, err := app.New(n, app.Options{Contact: c.Contact})
	if err != nil {
		return usage(err)
	}
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	for name, content := range site.Files {
		if err := disk.ReplaceBytes(filepath.Join(c.Dir, name), 0o644, content); err != nil {
			return err
		}
	}
	return out.Result(map[string]any{"dir": c.Dir, "files": len(site.Files)}, "Wrote the app of chain %s to %s. Serve that folder over HTTPS.", n.Genesis.ID(), c.Dir)
}

type appSpareKeyCmd struct {
	File string `arg:"" type:"path" help:"The new key file."`
}

func (appSpareKeyCmd) Help() string {
	return "It reads the code from standard input. Every command then works for the account, `leave` included.\n\n" +
		"Example:\n\n  quayside app spare-key spare.key"
}

func (c appSpareKeyCmd) Run(out *Output) error {
	const longestLine = 1 << 10
	out.Progress("Type the spare key, and press Enter.")
	code, err := bufio.NewReader(sheet.Text(io.LimitReader(os.Stdin, longestLine))).ReadString('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	key, err := app.SpareKey(code)
	if err != nil {
		return usage(err)
	}
	if err := keyfile.Write(c.File, key); err != nil {
		return err
	}
	return printKey(out, key)
}
