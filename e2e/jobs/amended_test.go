package jobs

import (
	"bufio"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestCommandsGoByTheGameInForce(t *testing.T) {
	t.Parallel()
	w := chainWith(t, len(machine.Editions())-1, 1000, func(o *devnet.Options) { o.Genesis.Game.MinBond = 200_000_000_00 })
	w.run(t, 0, "decree game game.json --set game.window=200 --bond 100000000")
	w.run(t, 0, "decree vote game.json --home "+w.cluster.Of(deploy.Ledger)[0].Home)
	w.run(t, 0, "decree send game.json")
	for must(w.Window(w.ctx))(t) != 200 {
		time.Sleep(devnettest.BlockTime)
	}

	firstLine := func(stake string) string {
		cmd := w.command("watch --network .quayside --listen 127.0.0.1:0 --key 2.key --stake")
		cmd.Args = append(cmd.Args, stake)
		lines := bufio.NewScanner(must(cmd.StderrPipe())(t))
		check(t, cmd.Start())
		lines.Scan()
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		return lines.Text()
	}
	require.Contains(t, firstLine("100,000,000 USD"), "Staking with")
	require.Contains(t, firstLine("99,999,999 USD"), "less than a bond, which is 100,000,000.00 USD")
}
