package audit

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/durable"
)

var sampleCall = Call{Node: "n", Began: 1, Ended: 2, Request: &api.GetKeyRequest{Index: 7}, Response: &api.GetKeyResponse{}}

func TestAnyDamageToAFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), callsFile)
	w, err := createPieces(path)
	if err != nil {
		t.Fatal(err)
	}
	w.write(sampleCall.encode())
	if err := w.close(); err != nil {
		t.Fatal(err)
	}
	for got, err := range Calls(filepath.Dir(path)) {
		if err != nil || got.Ended != sampleCall.Ended || !proto.Equal(got.Request, sampleCall.Request) || !proto.Equal(got.Response, sampleCall.Response) {
			t.Fatalf("read back %#v, %v", got, err)
		}
	}
	whole, _ := os.ReadFile(path)
	for at := range whole {
		flipped := bytes.Clone(whole)
		flipped[at] ^= 0x10
		for _, content := range [][]byte{whole[:at], flipped} {
			err := scanPieces(bytes.NewReader(content), func([]byte) bool { return true })
			if !errors.Is(err, durable.ErrDamaged) && !errors.Is(err, durable.ErrVersion) {
				t.Errorf("a file cut or changed at byte %d gave %v", at, err)
			}
		}
	}
}

func FuzzDecodeCall(f *testing.F) {
	f.Add(sampleCall.encode())
	f.Fuzz(func(t *testing.T, piece []byte) {
		if call, err := decodeCall(piece); err == nil {
			if _, err := decodeCall(call.encode()); err != nil {
				t.Errorf("a call that was read cannot be read again: %v", err)
			}
		}
	})
}
