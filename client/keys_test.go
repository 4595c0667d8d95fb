package client

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

// keyTable is a verifier that gives its answers in turn, and then calls dry.
type keyTable struct {
	apiconnect.UnimplementedVerifierServiceHandler
	answers chan *api.FindKeysResponse
	dry     func()
}

func (k keyTable) FindKeys(context.Context, *api.FindKeysRequest) (*api.FindKeysResponse, error) {
	if len(k.answers) == 0 {
		k.dry()
		return nil, errors.New("gone")
	}
	return <-k.answers, nil
}

func TestAStaleVerifierCannotSayThatAKeyIsGone(t *testing.T) {
	stale := &api.FindKeysResponse{Freshness: &api.Freshness{Stale: true, Reason: "cut off"}}
	ask := func(answers ...*api.FindKeysResponse) (*api.Key, error) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		table := keyTable{answers: make(chan *api.FindKeysResponse, len(answers)), dry: cancel}
		for _, answer := range answers {
			table.answers <- answer
		}
		return among(t, handler(apiconnect.NewVerifierServiceHandler(table))).KeyIn(ctx, Address{}, 7)
	}
	_, err := ask(stale, stale)
	require.NotErrorIs(t, err, ErrNoAccount)
	require.ErrorContains(t, err, "out of date: cut off")

	key, err := ask(stale, &api.FindKeysResponse{Keys: []*api.Key{{Index: 9, Account: 7}}})
	require.NoError(t, err)
	require.EqualValues(t, 9, key.Index)

	_, err = ask(stale, &api.FindKeysResponse{})
	require.ErrorIs(t, err, ErrNoAccount)
}

func TestNoDepositGoesToAnAccountOpenedWithARevokedKey(t *testing.T) {
	table := keyTable{answers: make(chan *api.FindKeysResponse, 1), dry: func() { t.Error("it asked twice") }}
	table.answers <- &api.FindKeysResponse{Keys: []*api.Key{
		{Index: 2, Account: 2, OpenedAccount: true, Revoked: true}, {Index: 9, Account: 7, OpenedAccount: true},
	}}
	_, err := among(t, handler(apiconnect.NewVerifierServiceHandler(table))).DepositTo(t.Context(), nil, Address{}, 0, 1)
	require.ErrorIs(t, err, ErrRevoked)
}
