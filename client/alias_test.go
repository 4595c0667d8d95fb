package client

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/cases"
)

func TestAliasesAreThoseOfThePublishedVectors(t *testing.T) {
	text, err := os.ReadFile("../internal/core/frame/testdata/signing.json")
	require.NoError(t, err)
	var vectors struct {
		Aliases []struct {
			Reference string
			Aliases   []string
		}
	}
	require.NoError(t, json.Unmarshal(text, &vectors))
	require.NotEmpty(t, vectors.Aliases)
	for _, vector := range vectors.Aliases {
		op := PayUnlessSimilar(1, 0, 1, vector.Reference, 7)
		require.Equal(t, fmt.Sprint(vector.Aliases), fmt.Sprint(op.Aliases.Names[:op.Aliases.Count]), vector.Reference)
		require.EqualValues(t, 7, op.Aliases.After)
	}
	require.Equal(t, Transfer(1, 0, 1), PayUnlessSimilar(1, 0, 1, "", 7))
}

func TestInvoicesAreThoseOfTheSharedCases(t *testing.T) {
	for _, want := range cases.Load().Invoices {
		op := PayUnlessSimilar(want.Payee, 0, 1, want.Typed, 0)
		if want.Tidy != "" {
			require.Equal(t, want.Tidy, TidyReference(want.Typed))
			require.ErrorContains(t, shop.checkOps([]Op{Pay(want.Payee, 0, 1, want.Typed)}), want.Refused)
		}
		if want.Refused != "" {
			require.ErrorContains(t, shop.checkOps([]Op{op}), want.Refused)
			continue
		}
		require.Equal(t, want.Invoice, InvoiceOf(want.Typed, want.Payee))
		require.Equal(t, want.Shown, InvoiceOf(want.Shared, want.Payee))
		if want.Whole != nil {
			require.Equal(t, want.Shared, op.Reference.String())
			require.ErrorContains(t, shop.checkOps([]Op{Pay(want.Payee, 0, 1, want.Typed)}), "hashed together")
		}
		require.Equal(t, want.Shared, ShortReference(fmt.Sprint(want.Invoice, " @", want.Payee), want.Payee))
		require.Equal(t, fmt.Sprint(append(want.Aliases, want.Whole...)), fmt.Sprint(op.Aliases.Names[:op.Aliases.Count]), want.Typed)
	}
}

func TestHintsAreThoseOfTheSharedCases(t *testing.T) { // RU251
	encoded := func(op Op) string { return hex.EncodeToString(frame.AppendBody(nil, 0, 0, []Op{op})[2:]) }
	for _, want := range cases.Load().Hints {
		plain, aliased := Pay(want.Payee, 0, 1, want.Reference), PayUnlessSimilar(want.Payee, 0, 1, want.Reference, 0)
		require.Equal(t, want.Plain+encoded(plain), encoded(CapFee(plain, 5)), want.Reference)
		require.Equal(t, want.Aliased+encoded(aliased), encoded(CapFee(aliased, 5)), want.Reference)
	}
}

func FuzzInvoiceOf(f *testing.F) {
	for _, seed := range cases.Load().Invoices {
		f.Add(seed.Shared, seed.Payee)
	}
	f.Fuzz(func(t *testing.T, reference string, payee uint64) {
		invoice := InvoiceOf(reference, payee)
		require.Equal(t, invoice, InvoiceOf(invoice, payee))
		short := ShortReference(reference, payee)
		require.Equal(t, short, ShortReference(short, payee))
		require.Equal(t, reference == "", invoice == "")
	})
}
