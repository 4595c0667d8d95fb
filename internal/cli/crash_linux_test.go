package cli

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACrashEndsTheProcessThoughNothingReadsItsLog(t *testing.T) {
	const child, foreignPipe = "QUAYSIDE_TEST_CRASH", "another user's pipe"
	if os.Getenv(child) != "" {
		if os.Getenv(child) == foreignPipe {
			require.NoError(t, os.Stderr.Chmod(0))
			if os.Getuid() == 0 {
				require.NoError(t, syscall.Setuid(65534))
			}
		}
		out := Output{stdout: os.Stdout, stderr: os.Stderr}
		out.neverWait()
		go panic(strings.Repeat("more than any buffer holds ", 1<<18))
		select {}
	}
	pipe := func() (ends [2]int, err error) {
		err = syscall.Pipe2(ends[:], syscall.O_CLOEXEC)
		return ends, err
	}
	for name, connect := range map[string]func() ([2]int, error){
		"pipe": pipe, foreignPipe: pipe,
		"socket": func() ([2]int, error) {
			return syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		},
	} {
		ends, err := connect()
		require.NoError(t, err)
		reader, writer := os.NewFile(uintptr(ends[0]), name), os.NewFile(uintptr(ends[1]), name)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		command := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env, command.Stdout, command.Stderr = append(os.Environ(), child+"="+name), writer, writer
		require.EqualError(t, command.Run(), "exit status 2", name)
		cancel()
		require.NoError(t, reader.Close())
		require.NoError(t, writer.Close())
	}
}

func TestACrashAfterAPaymentDoesNotSayThatNothingWasSent(t *testing.T) {
	const child = "QUAYSIDE_TEST_CRASH"
	if os.Getenv(child) != "" {
		new(Output).mayMove()
		go panic("a bug")
		select {}
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), child+"=1")
	require.ErrorContains(t, command.Run(), "signal: aborted")
}
