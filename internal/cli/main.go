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
	"reflect"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// Exit codes. docs/users/commands.md lists them for users.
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
func Main(args []string) int { return run(args, &Output{stdout: os.Stdout, stderr: os.Stderr}) }

func run(args []string, out *Output) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	defer out.flush()
	context.AfterFunc(ctx, func() {
		if !out.sent.Load() { // a command that may have moved money stays to say so
			stop() // a second Ctrl-C ends the process at once
		}
	})

	command, err := parse(ctx, args, out)
	if err == nil {
		err = command.Run(out)
	}
	if err == nil {
		err = out.lost()
	}
	if err == nil {
		return exitOK
	}
	code := exitCode(err, out.sent.Load(), ctx.Err() != nil)
	out.fail(err, code)
	return code
}

func parse(ctx context.Context, args []string, out *Output) (*kong.Context, error) {
	out.JSON = slices.Contains(args, "--json") // until the parser knows better
	if err := checkSecrets(args); err != nil {
		return nil, usage(err)
	}
	if len(args) == 0 {
		args = []string{"--help"}
	}
	flags := rootFor(args[0])
	command, err := newParser(ctx, flags.Addr().Interface()).Parse(args)
	if err == nil {
		out.JSON, err = flags.FieldByName("JSON").Bool(), checkRepeats(command)
	}
	if err != nil {
		return nil, usage(fmt.Errorf("%w; add --help to see an example", err))
	}
	return command, nil
}

// rootFor returns a new [root], with no other command if word names one. Building the parser of all takes longer than most reads.
func rootFor(word string) reflect.Value {
	all := reflect.TypeFor[root]()
	var kept []reflect.StructField
	named := false
	for field := range all.Fields() {
		_, isCommand := field.Tag.Lookup("cmd")
		if !isCommand || strings.ToLower(field.Name) == word {
			kept, named = append(kept, field), named || isCommand
		}
	}
	if named {
		all = reflect.StructOf(kept)
	}
	return reflect.New(all).Elem()
}

// checkSecrets refuses a private key in an argument or a setting. A message would quote it, and a reference would publish it.
func checkSecrets(args []string) error {
	const refusal = "%s holds a private key itself; give the name of its file instead"
	if slices.ContainsFunc(args, keyfile.InText) {
		return fmt.Errorf(refusal, "an argument")
	}
	for _, name := range []string{"QUAYSIDE_KEY", "QUAYSIDE_ACCOUNT", "QUAYSIDE_NETWORK"} {
		if keyfile.InText(os.Getenv(name)) {
			return fmt.Errorf(refusal, name)
		}
	}
	return nil
}

func newParser(ctx context.Context, flags any) *kong.Kong {
	return kong.Must(flags, append(decimalNumbers(), kong.Name("quayside"),
		kong.Description("Quayside is an optimistic rollup for a freight-credits exchange. Try `quayside demo`."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.TypeMapper(reflect.TypeFor[client.Address](), kong.MapperFunc(decodeAddress)),
		kong.Vars{"devnet": defaultDevnet},
		kong.BindTo(ctx, (*context.Context)(nil)))...)
}

// checkRepeats refuses a second payee, payer or price. The parser would keep the last, and say nothing.
func checkRepeats(command *kong.Context) error {
	seen := map[string]bool{}
	for _, step := range command.Path {
		if step.Flag == nil || !slices.Contains([]string{"to", "from", "key", "account", "price", "reference", "max-fee"}, step.Flag.Name) {
			continue
		}
		if seen[step.Flag.Name] {
			return fmt.Errorf("--%s is given twice", step.Flag.Name)
		}
		seen[step.Flag.Name] = true
	}
	return nil
}

// exitCode judges a failed command. Once money may have moved, no code invites a repeat.
func exitCode(err error, sent, interrupted bool) int {
	own, coded := errors.AsType[exitError](err)
	switch {
	case sent:
		return exitUnknown
	case coded:
		return own.code
	case interrupted:
		return exitInterrupted
	}
	return exitFailed
}
