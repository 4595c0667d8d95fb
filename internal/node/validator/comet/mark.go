package comet

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	// memoryDir outlasts a process and not its machine, and no copy of a disk holds it. Where there is none, no start has a mark.
	memoryDir  = "/dev/shm"
	markPrefix = "quayside-signed-"
	// markLife bounds how long the key can have run elsewhere, where this machine's mark does not follow it.
	markLife = 10 * time.Minute
)

// A mark tells a plain restart from an old copy of the disk. It is the key's last position, kept in the machine's memory.
//
// A node writes it before each signature leaves, but only while it knows that its record is whole. So a record that is
// not behind the mark has forgotten nothing. Other users share the folder, so the mark has a code that only the key can make.
type mark struct {
	path   string
	secret []byte
}

type markBody struct {
	Height  int64
	Round   int32
	Step    int32
	Written int64 // in Unix seconds
}

// MarkPath returns where a machine keeps the mark of a key, for the era of that name. To remove it is to reboot.
func MarkPath(key []byte, chainName string) string { return newMark(key, chainName).path }

func newMark(key []byte, chainName string) *mark {
	m := &mark{secret: append([]byte(chainName), key...)}
	m.path = filepath.Join(memoryDir, markPrefix+hex.EncodeToString(m.code([]byte("name"))[:16]))
	return m
}

func (m *mark) code(message []byte) []byte {
	mac := hmac.New(sha256.New, m.secret)
	mac.Write(message)
	return mac.Sum(nil)
}

func (m *mark) read(now time.Time) (_ position, good bool) {
	var body markBody
	if info, err := os.Lstat(m.path); err != nil || info.Size() != int64(binary.Size(body)+sha256.Size) { // not another user's pipe, say
		return position{}, false
	}
	content, _ := os.ReadFile(m.path) // whatever is wrong with it, there is no mark
	size, err := binary.Decode(content, binary.LittleEndian, &body)
	good = err == nil && hmac.Equal(content[size:], m.code(content[:size])) && now.Sub(time.Unix(body.Written, 0)).Abs() < markLife
	return position{body.Height, body.Round, int(body.Step)}, good
}

// write fails only if it has left an earlier mark, which would vouch for an old disk.
func (m *mark) write(at position, now time.Time) error {
	content, _ := binary.Append(nil, binary.LittleEndian, markBody{at.Height, at.Round, int32(at.Step), now.Unix()}) // its size is fixed
	if disk.ReplaceBytes(m.path, 0o600, append(content, m.code(content)...)) == nil {
		return nil
	}
	return m.erase(now)
}

func (m *mark) erase(now time.Time) error {
	err := disk.Remove(m.path)
	if _, good := m.read(now); good {
		return fmt.Errorf("cannot remove the mark of the last vote: %w", err)
	}
	return nil
}

// sweepMarks removes those of every chain that have run out.
func sweepMarks(now time.Time) {
	paths, _ := filepath.Glob(filepath.Join(memoryDir, markPrefix+"*")) // the pattern is sound
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && now.Sub(info.ModTime()) > markLife {
			_ = disk.Remove(path) // it may be another user's
		}
	}
}

// keepMark has the signer leave a mark from now on, and judges its record by the one that it finds.
func (s *signer) keepMark() error {
	now := time.Now()
	sweepMarks(now)
	s.mark = newMark(s.key.Bytes(), s.chainName)
	at, good := s.mark.read(now)
	s.whole.Store(good && !s.last.Forgot && !at.after(s.last.Position))
	return s.leaveMark()
}

// leaveMark follows each change of the record, and is repeated while nothing is signed. The lock is held.
func (s *signer) leaveMark() error {
	if s.mark == nil || s.closed {
		return nil
	}
	if s.last.Forgot {
		s.whole.Store(false)
	} else if !s.inDoubtAt(s.last.Position.Height) {
		s.whole.Store(true)
	}
	if !s.whole.Load() {
		return s.mark.erase(time.Now())
	}
	return s.mark.write(s.last.Position, time.Now())
}
