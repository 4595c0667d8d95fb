package audit

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/disk"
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
			if !errors.Is(err, disk.ErrDamaged) && !errors.Is(err, disk.ErrVersion) {
				t.Errorf("a file cut or changed at byte %d gave %v", at, err)
			}
		}
	}
}

// Release 0.1.0 wrote these bytes.
func TestAFileOfVersion1Opens(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, callsFile), []byte("quaysiderec\x01Z\x00\x00\x00\x06\x12\xdd\x00 {\"node\":\"n\",\"began\":1,\"ended\":2}"+
		"\x19quayside.v1.GetKeyRequest\x02\b\a\x1aquayside.v1.GetKeyResponse\x00\x00\x00\x00\x00\x00\x00\x00\x00"), 0o644); err != nil {
		t.Fatal(err)
	}
	read := 0
	for got, err := range Calls(dir) {
		if read++; err != nil || got.Ended != sampleCall.Ended || !proto.Equal(got.Request, sampleCall.Request) {
			t.Errorf("read back %#v, %v", got, err)
		}
	}
	if read != 1 {
		t.Errorf("read %d calls, want 1", read)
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
