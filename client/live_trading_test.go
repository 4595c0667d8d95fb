package client

import (
	"iter"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

// relayThatAnswers gives every transaction one receipt.
func relayThatAnswers(t *testing.T, c *Client, receipt relayStep) string {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ws, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if !assert.NoError(t, err) {
			return
		}
		defer ws.Close()
		_ = ws.WriteJSON(relayStep{"type": "hello", "chainId": c.chain.String(), "signingId": c.chain.String()})
		for asked := new(api.RelayRequest); ws.ReadJSON(asked) == nil; asked.Reset() {
			answer := relayStep{"type": "receipts", "id": asked.Id, "receipts": []relayStep{receipt}}
			if asked.Subscribe != nil {
				answer = relayStep{"type": "subscribed", "channel": asked.Subscribe[0], "provisional": true}
			}
			_ = ws.WriteJSON(answer)
		}
	}))
	t.Cleanup(relay.Close)
	return relay.URL
}

func TestARelaysRefusalNeitherStopsNorHoldsASigner(t *testing.T) {
	receipts := map[string]relayStep{"no known status": {"status": 99}}
	for _, code := range []string{"MALFORMED", "BAD_SIGNATURE", "REVOKED_KEY", "SEQUENCE_GAP", "TOO_SOON", "OVERLOADED"} {
		receipts[code] = relayStep{"status": "REFUSED", "refusal": relayStep{"code": code, "retryAfterMs": 3_600_000}}
	}
	for name, receipt := range receipts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			honest := &fakeSequencer{script: func(int) (_, _ bool) { return }}
			c := among(t, handler(apiconnect.NewSequencerServiceHandler(honest)))
			c.relays = []string{relayThatAnswers(t, c, receipt)}
			signer := signerOf(t, c)
			next, stop := iter.Pull2(signer.Live().Updates(t.Context()))
			defer stop()
			update, err, _ := next()
			require.NoError(t, err)
			require.Equal(t, "subscribed", update.Type, update.Reason)
			sent, err := signer.Send(t.Context(), CancelAll(0))
			require.NoError(t, err)
			require.NoError(t, sent.Posted(t.Context()))
			honest.want(t, CancelAll(0))
		})
	}
}

func TestASignersFeedResumesItsAccountFromABookmark(t *testing.T) {
	c := scriptedRelays(t, []relayStep{
		{"asked": "provisional/account/3 after 1-2-3"}, {"type": "subscribed", "channel": "provisional/account/3", "provisional": true},
	})
	live := (&Signer{client: c, Account: 3}).Live()
	live.ResumeAccount(3, "1-2-3")
	for update, err := range live.Updates(t.Context()) {
		require.Equal(t, "subscribed", describeUpdate(update, err))
		break
	}
}
