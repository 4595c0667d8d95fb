package audit

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

func TestBlankingKeepsWhatIsJudgedAndSparesTheOriginal(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	sign := func() []byte {
		return frame.Sign(key, frame.ChainID{1}, frame.DomainSequenced, 7, 9, []frame.Op{{Kind: frame.Transfer, Account: 1, Amount: 5}})
	}
	tx := sign()
	got, want := model.DecodeSingle(withoutSignature(tx)).Txs[0], model.DecodeSingle(tx).Txs[0]
	if !bytes.Equal(got.Body, want.Body) || got.R != [32]byte{} || !bytes.Equal(tx, sign()) {
		t.Errorf("blanking %x left the body %x and R %x, and made the original %x", sign(), got.Body, got.R, tx)
	}

	ids := bytes.Repeat([]byte{0xff}, 2*idBytes)
	short := withShortIDs(&api.WatchOutcomesResponse{Ids: ids}).GetIds()
	if shortID(short[idBytes:]) != shortID(ids) || bytes.Count(short, []byte{0xff}) != 2*shortIDBytes || bytes.IndexByte(ids, 0) >= 0 {
		t.Errorf("two ids became %x, and the originals %x", short, ids)
	}
}
