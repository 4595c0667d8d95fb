// Package cli is the quayside command: flags, wiring and printing.
//
// A command is a struct whose fields are its flags, with a method
//
//	Run(ctx context.Context, out *Output) error
//
// and a Help method that gives an example. It is listed in root.go.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// Exit codes. docs/commands.md lists them for users.
const (
	exitOK          = 0
	exitFailed      = 1
	exitUsage       = 2
	exitInterrupted = 130
)

// exitError is an error with an exit code of its own.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// Main runs the command that args name, and returns its exit code.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second Ctrl-C ends the process at once

	var flags root
	parser := kong.Must(&flags, kong.Name("quayside"),
		kong.Description("Quayside is an optimistic rollup for a freight-credits exchange. Try `quayside demo`."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Vars{"devnet": defaultDevnet},
		kong.BindTo(ctx, (*context.Context)(nil)))
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if err != nil {
		fmt.Fprintf(os.Stderr, "quayside: %v; add --help to see an example\n", err)
		return exitUsage
	}
	out := &Output{JSON: flags.JSON, stdout: os.Stdout, stderr: os.Stderr}
	if err = command.Run(out); err == nil {
		return exitOK
	}
	code := exitFailed
	if own, ok := errors.AsType[exitError](err); ok {
		code = own.code
	} else if ctx.Err() != nil {
		code = exitInterrupted
	}
	out.fail(err, code)
	return code
}
