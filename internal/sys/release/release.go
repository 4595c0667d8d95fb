// Package release says which build of Quayside this is.
package release

import (
	"runtime/debug"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Version is the release's number, as CHANGELOG.md has it.
const Version = "0.4.0"

// Info describes a build. Every node serves its own at /version.
type Info struct {
	Release string `json:"release"`
	// Source is the Go module's version, which names the commit, if the build recorded it.
	Source string `json:"source,omitempty"`
	// Image is the hash of this release's guest.
	Image merkle.Hash `json:"image"`
	// Images are all that it can judge by, oldest first.
	Images []merkle.Hash `json:"images"`
	// Defends names the largest caps at which its challenger has passed the drill. Through 0.4.0 it is empty.
	Defends string `json:"defends,omitempty"`
}

// This describes the running build.
func This() Info {
	info := Info{Release: Version, Image: machine.ImageHash(), Defends: genesis.LargestDrilledSize(exchange.Edition).Name}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "(devel)" {
		info.Source = build.Main.Version
	}
	for _, image := range machine.Editions() {
		info.Images = append(info.Images, image.Hash())
	}
	return info
}
