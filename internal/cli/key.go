package cli

import (
	"crypto/ed25519"
	"fmt"

	"github.com/tidewell/quayside/internal/keyfile"
)

type keyCmd struct {
	New  keyNewCmd  `cmd:"" help:"Make a key, in a file that only you can read."`
	Show keyShowCmd `cmd:"" help:"Print a key's public half, which is also its ledger address."`
}

type keyNewCmd struct {
	File string `arg:"" help:"Where to save the key." type:"path"`
}

func (keyNewCmd) Help() string { return "Example:\n\n  quayside key new carrier.key" }

func (c keyNewCmd) Run(out *Output) error {
	key, err := keyfile.Generate(c.File)
	if err != nil {
		return err
	}
	return printKey(out, key)
}

type keyShowCmd struct {
	File string `arg:"" help:"The key file." type:"path"`
}

func (keyShowCmd) Help() string { return "Example:\n\n  quayside key show carrier.key" }

func (c keyShowCmd) Run(out *Output) error {
	key, err := keyfile.Read(c.File)
	if err != nil {
		return err
	}
	return printKey(out, key)
}

func printKey(out *Output, key ed25519.PrivateKey) error {
	public := fmt.Sprintf("%x", keyfile.Public(key))
	return out.Result(map[string]string{"public_key": public}, "%s", public)
}
