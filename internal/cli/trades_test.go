package cli

import "testing"

func TestASigningIDIsNotIgnoredInAListOfTrades(t *testing.T) {
	refuse(t, "--after ID@SIGNING_ID", "trades", "LAX-USD", "--after", "8-0", "--signing-id", "ab")
}
