package deploy

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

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
ReadWritePaths=/var/lib/quayside/%[1]s

[Install]
WantedBy=multi-user.target
`

// goesFirst lets a challenger share its machine: the kernel starves or kills anything else before it.
const goesFirst = "CPUWeight=10000\nIOWeight=10000\nOOMScoreAdjust=-900\n"

// writeUnit keeps the unit that a home has, which holds no address and may have its owner's settings.
func writeUnit(home string, node *Node) error {
	path := filepath.Join(home, "quayside-"+node.Name+".service")
	unit, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(unit) == 0 {
		files := 1 << 16
		if node.Role == Gateway || node.Role == Relay {
			files = 1 << 18
		}
		unit = fmt.Appendf(nil, unitText, node.Name, node.Role.RunsAs(), files)
	}
	if node.Role == Challenger && !bytes.Contains(unit, []byte("CPUWeight=")) {
		unit = bytes.Replace(unit, []byte("[Service]\n"), []byte("[Service]\n"+goesFirst), 1)
	}
	return disk.ReplaceBytes(path, 0o644, unit)
}
