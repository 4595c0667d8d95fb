package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A transaction names its key by a number that the ledger does not know. Commands note each number
// that a verifier gives them in the user's cache, so that a forced cancel can do without one.

// numberFile returns where a key's number in an account is noted, or with nil, in the one that it opened.
func numberFile(c *client.Client, public string, account *uint64) (string, error) {
	cache, err := os.UserCacheDir()
	if account != nil {
		public = fmt.Sprint(public, ".", *account)
	}
	return filepath.Join(cache, "quayside", c.Genesis().ID().String(), public), err
}

// noteNumber does its best, and says nothing if it cannot: --key-number does the same job.
func noteNumber(c *client.Client, entry *api.Key, account *uint64) {
	path, err := numberFile(c, entry.PublicKey, account)
	note := fmt.Sprintln(entry.Index, entry.Account, c.SeenSigningID())
	old, _ := os.ReadFile(path)
	if err == nil && string(old) != note && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		_ = disk.ReplaceBytes(path, 0o600, []byte(note))
	}
}

// notedEntry returns what noteNumber was last given, or nil, and the signing id of that time.
func notedEntry(c *client.Client, public client.Address, account *uint64) (_ *api.Key, signingID string) {
	path, err := numberFile(c, public.String(), account)
	if err != nil {
		return nil, ""
	}
	note, _ := os.ReadFile(path)
	entry := &api.Key{PublicKey: public.String()}
	if _, err := fmt.Sscan(string(note), &entry.Index, &entry.Account, &signingID); err != nil {
		return nil, ""
	}
	return entry, signingID
}

// notedTarget is notedEntry for a key that does not sign. No signature would show that a restore has given its number to another key.
func (f cancelFlags) notedTarget(ctx context.Context, c *client.Client, public client.Address, account uint64) *api.Key {
	entry, then := notedEntry(c, public, &account)
	if entry == nil || !f.Force {
		return nil
	}
	if now, err := c.SigningID(ctx); err != nil || now.String() != then {
		return nil
	}
	return entry
}
