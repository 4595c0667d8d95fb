package jobs

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

func (w *world) fastWithdrawals(t *testing.T) {
	w.run(t, 0, "key new fast.key")
	w.run(t, 0, "deposit --key fast.key --from .quayside/faucet.key 5000 USD")
	w.run(t, 0, "deposit --key fast.key --from .quayside/faucet.key 500 L3")
	const withdraw = "withdraw --key fast.key "
	w.run(t, 0, withdraw+"400 USD --quote", "offers 399.00 USD now, after a fee of 1.00 USD")
	w.run(t, 3, withdraw+"400 USD --fast --max-fee 0.24%", "nothing was withdrawn", "--max-fee '1.00 USD'")
	w.run(t, 3, withdraw+"900,000,000 USD --fast", "over their limits")
	w.run(t, 2, withdraw+"400 USD --fast --max-fee 100%", "not a percentage below 100")
	w.run(t, 2, withdraw+"400 USD --max-fee 1%", "needs --fast")
	w.run(t, 2, withdraw+"400 USD --fast --to "+client.AddressOf(keyOf(0)).Checksummed(), "only the address that a withdrawal pays")
	done := timed(t, "withdraw --fast")
	w.run(t, 0, withdraw+"400 USD --fast --max-fee 0.25%", "offers 399.00 USD", "The payee got 399.00 USD")
	done()
	w.run(t, 0, withdraw+"500 L3 --fast --force", "The payee got 499 L3")

	number := regexp.MustCompile(`Withdrawal (\d+)`).FindStringSubmatch(w.run(t, 0, withdraw+"1000 USD"))[1]
	sell := fmt.Sprintf("withdrawal %s --fast --key ", number)
	provider := w.cluster.Of(devnet.Provider)[0]
	provider.Kill()
	w.run(t, 12, sell+"fast.key", "was not sold", "the ledger will pay it in full")
	check(t, provider.Start())
	for _, err := w.QuoteWithdrawal(w.ctx, usd, 1000_00, 10_00); err != nil; _, err = w.QuoteWithdrawal(w.ctx, usd, 1000_00, 10_00) {
		check(t, w.ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	w.run(t, 2, sell+"0.key", "only the address that a withdrawal pays")
	for _, line := range []string{sell + "fast.key", sell + "fast.key", "withdrawal --wait " + number} {
		w.run(t, 0, line, "The payee got 997.80 USD", "will pay the whole amount to its buyer")
	}
	w.run(t, 2, sell+"0.key", "only the address that a withdrawal pays") // CL92
	provider.Stop()
	w.syncVerifiers(t)
	w.run(t, 0, "balance --key fast.key", "3,599.70 USD")
	w.run(t, 0, "balance --key fast.key --ledger", "1,396.60 USD", "499 L3")
}
