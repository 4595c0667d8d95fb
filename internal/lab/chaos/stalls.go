package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/health"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// These faults take from a node what it needs of its machine, and make no call fail by themselves.

// blockedLog restarts a node with its output in a full pipe. It must rejoin all the same.
func (s *strike) blockedLog() error {
	reader, writer, err := fullPipe()
	if err != nil {
		return err
	}
	s.blockedLogs.Store(s.node, writer)
	err = errors.Join(Crash(s.ctx, 0, s.node), writer.Close())
	s.blockedLogs.Delete(s.node)
	if err == nil {
		err = errors.Join(Rejoin(s.ctx, s.node), s.statusNames("its log is blocked"))
	}
	clock.Sleep(s.ctx, s.hold)
	go func() {
		defer reader.Close()
		_, _ = io.Copy(appender(s.node.LogFile()), reader) // until the node ends
	}()
	return err
}

func fullPipe() (reader, writer *os.File, err error) {
	if reader, writer, err = os.Pipe(); err != nil {
		return nil, nil, err
	}
	_ = writer.SetWriteDeadline(time.Now().Add(poll)) // a pipe takes one
	for err == nil {
		_, err = writer.Write(bytes.Repeat([]byte("\n"), 512))
	}
	return reader, writer, nil
}

// outputOf returns where a node that is about to start writes.
func (r *run) outputOf(node *devnet.Node) io.Writer {
	if pipe, blocked := r.blockedLogs.Load(node); blocked {
		return pipe.(*os.File)
	}
	return appender(node.LogFile())
}

// noFiles leaves a running node no file to open. It must stop and say why.
func (s *strike) noFiles() error {
	exited, logged := s.node.ExpectExit(), s.logSize()
	if err := limitOpenFiles(s.node.PID()); err != nil {
		return err
	}
	select {
	case <-exited:
	case <-time.After(recoveryLimit):
		s.problem("%s went on for %v with no file to open", s.node.Name, recoveryLimit)
	case <-s.ctx.Done():
	}
	s.checkLastWords(logged, "out of open files")
	return Crash(s.ctx, s.hold/2, s.node)
}

const besideDeadFault = "frozen-beside-dead"

// frozenDisk needs root.
func (s *strike) frozenDisk() error { return s.withOwnDisk(s.freeze) }

// frozenBesideTheDead first kills another node of the same role, which is not the leader. The rest are still a majority.
func (s *strike) frozenBesideTheDead() error {
	return s.withOwnDisk(func() error {
		leader, err := Leader(s.ctx, s.cluster)
		if err != nil {
			return err
		}
		dead := slices.DeleteFunc(s.shuffled(s.target.role()), func(n *devnet.Node) bool { return n == s.node || n == leader })[0]
		s.note = "with " + dead.Name + " dead"
		dead.Kill()
		return errors.Join(s.freeze(), dead.Start(), Rejoin(s.ctx, dead))
	})
}

// withOwnDisk gives the target a file system of its own. That takes a restart, which a leader
// does not outlast. So then every sequencer gets one, and the target is chosen anew.
func (s *strike) withOwnDisk(do func() error) error {
	if s.target != theLeader {
		return s.onImages([]*devnet.Node{s.node}, do)
	}
	return s.onImages(s.cluster.Of(deploy.Sequencer), func() (err error) {
		if s.node, err = s.choose(theLeader); err != nil {
			return err
		}
		return do()
	})
}

// onImages moves each node's data to an image in turn, and afterwards back.
func (s *strike) onImages(nodes []*devnet.Node, do func() error) (err error) {
	if len(nodes) == 0 {
		return do()
	}
	node := nodes[0]
	data, image := node.DataDir(), filepath.Join(node.Home, "disk.img")
	node.Kill()
	if err := shell(`mkfs.ext4 -q -d "$1" "$2" 4G && rm -r "$1" && mkdir "$1" && mount -o loop "$2" "$1"`, data, image); err != nil {
		return fmt.Errorf("the frozen-disk fault needs root and a loop device: %w", err)
	}
	defer func() {
		node.Kill()
		back := shell(`cp -a "$1" "$1.back" && umount "$1" && rm -r "$1" "$2" && mv "$1.back" "$1"`, data, image)
		err = errors.Join(err, back, node.Start(), Rejoin(s.ctx, node))
	}()
	if err := errors.Join(node.Start(), Rejoin(s.ctx, node)); err != nil {
		return err
	}
	return s.onImages(nodes[1:], do)
}

func (s *strike) freeze() error {
	data := s.node.DataDir()
	if err := shell(`fsfreeze -f "$1"`, data); err != nil {
		return errors.Join(err, shell(`fsfreeze -u "$1" || true`, data))
	}
	err := s.statusNames("its disk is frozen")
	clock.Sleep(s.ctx, s.hold)
	return errors.Join(err, shell(`fsfreeze -u "$1"`, data), Rejoin(s.ctx, s.node))
}

// shell takes no context, since a file system must be thawed even after Ctrl-C.
func shell(script string, args ...string) error {
	if output, err := exec.Command("sh", append([]string{"-c", script, "sh"}, args...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	return nil
}

// statusNames waits until status warns of the struck node, with that cause.
func (s *strike) statusNames(cause string) error {
	return await(s.ctx, recoveryLimit, fmt.Sprintf("status to say of %s that %s", s.node.Name, cause), func(ctx context.Context) bool {
		return slices.ContainsFunc(health.Take(ctx, s.cluster.Network).Diagnose().Warnings, func(warning string) bool {
			return strings.HasPrefix(warning, s.node.Name+": "+cause)
		})
	})
}
