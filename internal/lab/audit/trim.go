package audit

import (
	"bytes"
	"crypto/ed25519"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
)

// Most of a load's bytes are random, and never judged: the signatures that it sent, and all but the
// start of each id that it read back. Blanked, they compress to nothing.

// withoutSignature returns a copy of an honest transaction, with zeros for its signature.
func withoutSignature(tx []byte) []byte {
	blanked := bytes.Clone(tx)
	clear(blanked[len(blanked)-ed25519.SignatureSize:])
	return blanked
}

// withShortIDs returns a copy of m, with zeros for what [shortID] leaves out.
func withShortIDs(m *api.WatchOutcomesResponse) *api.WatchOutcomesResponse {
	m = proto.CloneOf(m)
	for ids := m.GetIds(); len(ids) >= idBytes; ids = ids[idBytes:] {
		clear(ids[shortIDBytes:idBytes])
	}
	return m
}
