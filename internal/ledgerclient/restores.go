package ledgerclient

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// RestoresPath is where a verifier serves its [Restores].
const RestoresPath = "/v1/restores"

// maxRestoresBytes is room for thousands of handovers.
const maxRestoresBytes = 16 << 20

// Restores is what a verifier tells those who restore the ledger. Their own disks may all be lost.
type Restores struct {
	// SigningID is that of the history in which its last block is. It is zero while the verifier starts.
	SigningID frame.ChainID `json:"signing_id"`
	// Eras is the newest [era.List] that it has seen.
	Eras []byte `json:"eras"`
}

// AskRestores returns a verifier's signing id, and its eras, which it has checked.
func AskRestores(ctx context.Context, client *http.Client, g *genesis.Genesis, verifier string) (frame.ChainID, era.List, error) {
	var told Restores
	encoded, err := download(ctx, client, call.URL(verifier)+RestoresPath, maxRestoresBytes)
	if err == nil {
		err = json.Unmarshal(encoded, &told)
	}
	if err != nil {
		return told.SigningID, era.NewList(g), fmt.Errorf("ask %s for the restores that it has seen: %w", verifier, err)
	}
	list, err := era.DecodeList(g, told.Eras)
	if err != nil {
		return told.SigningID, era.NewList(g), err
	}
	return told.SigningID, list, nil
}

// LossPath is where a verifier serves a [Loss], for the block in the query's cut.
const LossPath = "/v1/loss"

// Loss is what a verifier knows of the blocks after a cut, which a restore is about to give up. It comes with no proof.
type Loss struct {
	Chain frame.ChainID `json:"chain_id"`
	// SigningID is that of the history which it speaks of.
	SigningID frame.ChainID `json:"signing_id"`
	// Seen is its last block from before it started. If that is past Height, it may not have run those between.
	Seen uint64 `json:"seen,omitempty"`
	// Height is the verifier's last block, and PostingKey the ledger's there.
	Height     uint64          `json:"height"`
	PostingKey genesis.Address `json:"posting_key"`
	// GoesOnFrom is the block of the last state that it would keep. It needs every block after that.
	GoesOnFrom uint64 `json:"goes_on_from"`
	// GivesSnapshots says that other nodes could then start from its state.
	GivesSnapshots bool `json:"gives_snapshots"`
	// Revoked has the keys that the later blocks revoked, the oldest first, and may have some that were revoked before.
	Revoked []era.Revocation `json:"revoked,omitempty"`
	// NextAccount is the first account number that those blocks had not given out.
	NextAccount uint64 `json:"next_account,omitempty"`
	// Officers are as [ledger.Officers] gives them, at the verifier's last block.
	Officers []genesis.Address `json:"officers,omitempty"`
}

// AskLoss returns what a verifier knows of the blocks after cut.
func AskLoss(ctx context.Context, client *http.Client, chain frame.ChainID, verifier string, cut uint64) (told Loss, _ error) {
	encoded, err := download(ctx, client, fmt.Sprint(call.URL(verifier), LossPath, "?cut=", cut), maxRestoresBytes)
	if err == nil {
		err = json.Unmarshal(encoded, &told)
	}
	if err == nil && told.Chain != chain {
		err = fmt.Errorf("it serves chain %s", told.Chain)
	}
	return told, err
}

// DecodeEras is [era.DecodeList] for the client's chain.
func (c *Client) DecodeEras(encoded []byte) (era.List, error) {
	return era.DecodeList(c.genesis, encoded)
}
