package deploy

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// A node that stops says why and is safe to start again, so systemd never gives up on it.
// Its sockets ask for BBR, whose module it has no right to load itself.
const unitText = `[Unit]
Description=Quayside %[1]s
Wants=network-online.target modprobe@tcp_bbr.service
After=network-online.target modprobe@tcp_bbr.service
StartLimitIntervalSec=0

[Service]
User=quayside
ExecStart=/usr/local/bin/quayside %[2]s --json --home /var/lib/quayside/%[1]s
Restart=always
RestartSec=2
LimitNOFILE=%[3]d
UMask=0077
NoNewPrivileges=yes
PrivateDevices=yes
PrivateTmp=yes
ProtectHome=yes
ProtectSystem=strict
%[5]s
%[4]s
[Install]
WantedBy=multi-user.target
`

// goesFirst lets a challenger share its machine: the kernel starves or kills anything else before it.
const goesFirst = "CPUWeight=10000\nIOWeight=10000\nOOMScoreAdjust=-900\n"

// writablePaths are the lines of a unit that its owner changes, for an archive outside the home.
var writablePaths = regexp.MustCompile(`(?m)^\s*ReadWritePaths\s*=.*$`)

func writeUnit(home string, node *Node) error {
	files := 1 << 16
	if node.Role == Gateway || node.Role == Relay {
		files = 1 << 18
	}
	var first string
	if node.Role == Challenger {
		first = goesFirst
	}
	path := filepath.Join(home, "quayside-"+node.Name+".service")
	before, _ := os.ReadFile(path) // a new node has none
	writable := cmp.Or(strings.Join(writablePaths.FindAllString(string(before), -1), "\n"), "ReadWritePaths=/var/lib/quayside/"+node.Name)
	return disk.ReplaceBytes(path, 0o644, fmt.Appendf(nil, unitText, node.Name, node.Role.RunsAs(), files, first, writable))
}
