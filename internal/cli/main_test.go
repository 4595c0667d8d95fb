package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
)

func TestWholeNumbersAreDecimal(t *testing.T) {
	parse := func(line string) (*root, error) {
		flags := new(root)
		_, err := newParser(t.Context(), flags).Parse(strings.Fields(line))
		return flags, err
	}
	for _, tc := range []struct {
		line string
		got  func(*root) any
		want any
	}{
		{"transfer --key k --to 00042 1 USD", func(r *root) any { return r.Transfer.To }, 42},
		{"transfer --key k --to 1234y 1 USD", func(r *root) any { return r.Transfer.To }, 1234},
		{"deposit --key k --account 0100 1 USD", func(r *root) any { return *r.Deposit.Account }, 100},
		{"statement --account=089 --from 010", func(r *root) any { return *r.Statement.Account + *r.Statement.From }, 99},
		{"order cancel --key k LAX-USD 017", func(r *root) any { return r.Order.Cancel.ID }, 17},
		{"withdrawal 012", func(r *root) any { return r.Withdrawal.Number }, 12},
		{"devnet --ledger 010", func(r *root) any { return r.Devnet.Ledger }, 10},
		{"init d --ledger a --sequencers a --verifiers a --set game.window=0600", func(r *root) any { return r.Init.Set["game.window"] }, 600},
	} {
		flags, err := parse(tc.line)
		require.NoError(t, err, tc.line)
		require.EqualValues(t, tc.want, tc.got(flags), tc.line)
	}
	for _, number := range []string{"0x2a", "0b11", "0o17", "4e1", "42.0", "18446744073709551616"} {
		_, err := parse("transfer --key k --to " + number + " 1 USD")
		require.ErrorContains(t, err, "not a whole decimal number", number)
	}
	t.Setenv("QUAYSIDE_ACCOUNT", "0100")
	flags, err := parse("balance")
	require.NoError(t, err)
	require.EqualValues(t, 100, *flags.Balance.Account)
}

func TestNoExitCodeInvitesARepeatOnceMoneyMayHaveMoved(t *testing.T) {
	for _, tc := range []struct {
		name        string
		call, later error
		interrupted bool
		want        int
	}{
		{"a read fails afterwards", nil, io.EOF, false, exitUnknown},
		{"not found afterwards", nil, exitError{io.EOF, exitNotFound}, false, exitUnknown},
		{"interrupted afterwards", nil, context.Canceled, true, exitUnknown},
		{"the call cannot tell", client.ErrUnknown, nil, true, exitUnknown},
		{"the call was not taken", exitError{client.ErrNotTaken, exitNotTaken}, nil, false, exitNotTaken},
		{"interrupted before it left", context.Canceled, nil, true, exitInterrupted},
	} {
		out := new(Output)
		err := errors.Join(out.moving(func() error { return tc.call }), tc.later)
		require.Equal(t, tc.want, exitCode(err, out.sent.Load(), tc.interrupted), tc.name)
	}
}

func TestTwoNumbersAreNotOneAmount(t *testing.T) {
	for _, args := range [][]string{{"3", "100", "USD"}, {"3", "100 USD"}} {
		_, _, err := amountArg{args}.parse(nil)
		require.ErrorContains(t, err, "not one amount")
	}
}

func TestAnAddressInAFlagHasItsChecksumChecked(t *testing.T) {
	const address = "588fe8FF907436902A990815bE394d2b35b38823C72Ce927D3B7D38F6666FD5B"
	flags := new(root)
	_, err := newParser(t.Context(), flags).Parse([]string{"decree", "operator", "d.json", "--key", address})
	require.NoError(t, err)
	require.Equal(t, address, flags.Decree.Operator.Key.Checksummed())
	_, err = newParser(t.Context(), flags).Parse([]string{"decree", "operator", "d.json", "--key", strings.Replace(address, "9908", "9918", 1)})
	require.ErrorContains(t, err, "checksum")
}

func TestACommandsOwnParserIsThatOfTheWholeProgram(t *testing.T) {
	help := func(flags any, command string) string {
		var text strings.Builder
		parser := newParser(t.Context(), flags)
		parser.Stdout, parser.Exit = &text, func(int) {}
		_, err := parser.Parse([]string{command, "--help"})
		return fmt.Sprint(&text, err)
	}
	for _, command := range newParser(t.Context(), new(root)).Model.Children {
		require.Equal(t, help(new(root), command.Name), help(rootFor(command.Name).Addr().Interface(), command.Name))
	}
	require.Equal(t, 2, rootFor("balance").NumField())
}
