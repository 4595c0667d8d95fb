package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

// appFile keeps the app's address from one run of a devnet to the next, since a browser keeps its keys by that.
const appFile = "app.toml"

// serveApp serves a devnet's app, with test money, for as long as the cluster runs. It returns the address.
func serveApp(cluster *devnet.Cluster) (string, error) {
	var config serve.Config
	path := filepath.Join(cluster.Dir, appFile)
	err := network.ReadTOML(path, &config)
	if errors.Is(err, os.ErrNotExist) {
		if config.Listen, err = serve.FreeAddress(); err == nil {
			err = network.WriteTOML(path, config)
		}
	}
	if err != nil {
		return "", err
	}
	running, fail := context.WithCancelCause(cluster.Context())
	command := appServeCmd{Listen: config.Listen, Faucet: filepath.Join(cluster.Dir, devnet.FaucetFile)}
	go func() {
		fail(fmt.Errorf("%w; its address is set in %s", command.serve(running, cluster.Network, func() {}), path))
	}()
	for clock.Sleep(running, 10*time.Millisecond) {
		if probe, err := new(net.Dialer).DialContext(running, "tcp", config.Listen); err == nil {
			return serve.URL(config.Listen), probe.Close()
		}
	}
	return "", context.Cause(running)
}
