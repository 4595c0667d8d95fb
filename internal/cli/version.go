package cli

import (
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/sys/release"
)

type versionCmd struct{}

func (versionCmd) Help() string { return "Example:\n\n  quayside version --json" }

func (versionCmd) Run(out *Output) error {
	info := release.This()
	lines := []string{"quayside " + info.Release, fmt.Sprint("guest image ", info.Image)}
	for _, image := range info.Images[:len(info.Images)-1] {
		lines = append(lines, fmt.Sprint("earlier image ", image))
	}
	if info.Source != "" {
		lines = append(lines, "source "+info.Source)
	}
	return out.Result(info, "%s", strings.Join(lines, "\n"))
}
