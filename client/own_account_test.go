package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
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
