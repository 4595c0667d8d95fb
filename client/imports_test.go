package client

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheClientLinksNothingOfANode(t *testing.T) {
	linked, err := exec.Command("go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	require.Contains(t, string(linked), "internal/ledgerclient/light")
	unwanted := regexp.MustCompile(`(?m)^.*(cometbft|prometheus|internal/(lab|node|follow)|core/machine(/riscv)?$|core/ledger$|ledgerclient$).*`)
	require.Empty(t, unwanted.FindAllString(string(linked), -1))
}
