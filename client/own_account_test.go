package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/lab/cases"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestARevokedKeysLaterAccountIsNotItsOwn(t *testing.T) { // CL150
	public := Address{}
	table := keyTable{answers: make(chan *api.FindKeysResponse, 2), dry: func() { t.Error("it asked again") }}
	for range cap(table.answers) {
		table.answers <- &api.FindKeysResponse{Keys: []*api.Key{
			{Index: 2, Account: 2, PublicKey: public.String(), OpenedAccount: true, Revoked: true},
			{Index: 9, Account: 7, PublicKey: public.String(), OpenedAccount: true},
		}}
	}
	c := among(t, handler(apiconnect.NewVerifierServiceHandler(table)))
	openers, err := c.Openers(t.Context(), []Address{public})
	require.NoError(t, err)
	require.EqualValues(t, 2, openers[public].Account)
	_, err = c.OwnKey(t.Context(), public)
	require.ErrorIs(t, err, ErrRevoked)
}

// sameKeys has the same entries for any public key.
type sameKeys struct {
	apiconnect.UnimplementedVerifierServiceHandler
	keys []*api.Key
}

func (s sameKeys) FindKeys(context.Context, *api.FindKeysRequest) (*api.FindKeysResponse, error) {
	return &api.FindKeysResponse{Keys: s.keys}, nil
}

func TestNothingIsSignedForAnAccountThatAStrangerOpenedLater(t *testing.T) { // CL200
	for name, first := range map[string]*api.Key{
		"a trading key":   {Index: 2, Account: 2, TradeOnly: true},
		"a revoked owner": {Index: 2, Account: 2, OpenedAccount: true, Revoked: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := among(t, handler(apiconnect.NewVerifierServiceHandler(sameKeys{keys: []*api.Key{first, {Index: 9, Account: 7, OpenedAccount: true}}})))
			key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
			_, err := c.Canceller(t.Context(), key, nil)
			require.ErrorIs(t, err, ErrNoAccount)
			_, err = c.Signer(t.Context(), key)
			require.ErrorIs(t, err, ErrNoAccount)
		})
	}
}

func TestNoCancelGoesToAnAccountThatAStrangerOpenedFirst(t *testing.T) { // CL200
	for _, want := range cases.Load().Owners {
		keys := []*api.Key{{Index: 2, Account: 7, OpenedAccount: true, NextSequence: want.Own}, {Index: 9, Account: 2, NextSequence: want.Other, Revoked: want.Revoked}}
		c := among(t, handler(apiconnect.NewVerifierServiceHandler(sameKeys{keys: keys})))
		entry, err := EntryToCancel(t.Context(), Address{1}, nil, c.FindKey)
		require.Equal(t, []bool{want.Cancels, !want.Cancels}, []bool{entry.GetAccount() == 7, errors.Is(err, ErrNoAccount)}, want.Name)
		entry, err = c.OwnKey(t.Context(), Address{1})
		require.Equal(t, []bool{want.Signs, !want.Signs}, []bool{entry.GetAccount() == 7, errors.Is(err, ErrNoAccount)}, want.Name)
	}
}

func TestNoCancelGoesToAStrangersAccountWhereTheKeyOnceSignedByMistake(t *testing.T) {
	const symptom = "the cancel is for the stranger's account"
	knownbug.Expect(t, knownbug.Bug{ID: "CL200", Symptom: symptom}, func(t *testing.T) {
		keys := []*api.Key{{Index: 2, Account: 7, OpenedAccount: true, NextSequence: 1}, {Index: 9, Account: 2, TradeOnly: true, NextSequence: 50}}
		c := among(t, handler(apiconnect.NewVerifierServiceHandler(sameKeys{keys: keys})))
		entry, _ := EntryToCancel(t.Context(), Address{1}, nil, c.FindKeyToCancel)
		require.NotEqual(t, keys[0].Account, entry.GetAccount(), symptom)
	})
}
