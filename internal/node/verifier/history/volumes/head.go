package volumes

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"sort"
	"strconv"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/archive"
)

// A head is a copy of a node's refs in the archive, for when it has lost its disk:
//
//	HMAC-SHA-256 of its name and the rest ‖ signing id ‖ refs
//
// Each has the next number, and a folder has folderHeads of them, so the newest is found without listing them all.
// An archive that hides the newest costs the node a gap, and nothing worse.
const folderHeads, maxHeadFolders, maxHeadBytes = 1000, 1 << 20, 16 << 20

// Head is what a node had archived at some time.
type Head struct {
	Refs []Ref
	// SigningID is that of the node's data then. The ledger may since have lost the last of those blocks.
	SigningID frame.ChainID
}

// Heads is a node's series of heads, for one goroutine.
type Heads struct {
	library *Library
	next    int
	// The refs of the newest, and of this node's last. They differ if a standby has the same key.
	newest, published []byte
}

func (l *Library) sign(parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, l.Secret)
	mac.Write(bytes.Join(parts, []byte{0}))
	return mac.Sum(nil)
}

func (l *Library) headFolder(number int) string {
	return fmt.Sprintf("%sheads/%.8x/%d", l.Prefix, l.sign([]byte("heads")), number)
}

// Recall returns the node's series, and the newest head in it that is whole. That has no refs if there is none.
func (l *Library) Recall(ctx context.Context) (*Heads, Head, error) {
	var err error
	list := func(folder int) (files []archive.File) {
		if err == nil {
			files, err = l.Archive.List(ctx, l.headFolder(folder))
		}
		return files
	}
	folders := 1
	for folders < maxHeadFolders && len(list(folders)) > 0 {
		folders *= 2
	}
	folders = sort.Search(folders, func(i int) bool { return i >= folders/2 && len(list(i)) == 0 })
	heads := &Heads{library: l, newest: EncodeRefs(nil), published: EncodeRefs(nil)}
	for folder := folders - 1; folder >= max(0, folders-2); folder-- {
		for _, f := range slices.Backward(list(folder)) {
			number, _ := strconv.Atoi(path.Base(f.Name)) // any other name is no head, and 0 skips nothing
			heads.next = max(heads.next, folder*folderHeads+min(number+1, folderHeads))
			head, whole, err := l.readHead(ctx, f)
			if whole || err != nil {
				heads.newest = EncodeRefs(head.Refs)
				heads.published = heads.newest
				return heads, head, err
			}
		}
	}
	return heads, Head{}, err
}

func (l *Library) readHead(ctx context.Context, f archive.File) (head Head, whole bool, _ error) {
	if f.Size > maxHeadBytes || f.Size < int64(sha256.Size+len(head.SigningID)) {
		return head, false, nil
	}
	data, err := l.ReadFile(ctx, f, 0, f.Size)
	if archive.Lost(err) || err == nil && !hmac.Equal(data[:sha256.Size], l.sign([]byte(f.Name), data[sha256.Size:])) {
		return head, false, nil
	} else if err != nil {
		return head, false, err
	}
	head.Refs, err = DecodeRefs(data[sha256.Size+copy(head.SigningID[:], data[sha256.Size:]):])
	return head, err == nil, err
}

// Renew looks at the archive again, whose disk may have been mounted or copied since. It returns the newest head if that is news.
func (h *Heads) Renew(ctx context.Context) (Head, error) {
	now, head, err := h.library.Recall(ctx)
	if err != nil || now.next == h.next && bytes.Equal(now.newest, h.newest) {
		return Head{}, err
	}
	if now.next <= h.next { // it lacks the node's last
		h.published = now.newest
	}
	h.next, h.newest = now.next, now.newest
	return head, nil
}

// Due reports whether the library has other refs than it last published.
func (h *Heads) Due() bool {
	return !bytes.Equal(EncodeRefs(h.library.state.Load().Refs), h.published)
}

// Publish adds a head, if one is due.
func (h *Heads) Publish(ctx context.Context, signingID func() frame.ChainID) error {
	if !h.Due() {
		return nil
	}
	l := h.library
	refs := EncodeRefs(l.state.Load().Refs)
	name, id := fmt.Sprintf("%s/%03d", l.headFolder(h.next/folderHeads), h.next%folderHeads), signingID()
	body := slices.Concat(id[:], refs)
	if _, err := l.storeBytes(ctx, name, append(l.sign([]byte(name), body), body...)); err != nil {
		return err
	}
	h.next, h.newest, h.published = h.next+1, refs, refs
	return nil
}
