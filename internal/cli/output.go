package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/vitals"
)

// Output is where a command speaks. It is safe for concurrent use.
type Output struct {
	JSON bool // the user asked for --json

	mu             sync.Mutex
	stdout, stderr io.Writer
	printedResult  bool
	failedWrite    error       // the first, on standard output
	sent           atomic.Bool // money has moved, or may have
	queued         []*vitals.Log
}

// flushPatience is how long a command that is ending waits for a reader that has stalled.
const flushPatience = 2 * time.Second

// neverWait is for a command that has deadlines to keep. From then on, output that nothing reads is dropped.
// It must be called before the command starts any goroutine.
func (o *Output) neverWait() {
	if o.queued != nil {
		return
	}
	signal.Ignore(syscall.SIGPIPE)
	o.queued = []*vitals.Log{vitals.NewLog(unblocked(o.stdout)), vitals.NewLog(unblocked(o.stderr))}
	o.stdout, o.stderr = o.queued[0], o.queued[1]
	log.SetOutput(o.stderr) // net/http and other libraries write there
}

// awaitWrites follows neverWait once the deadlines are over, so that the loss of a result is noticed.
func (o *Output) awaitWrites() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.stdout = flushing{o.queued[0]}
}

// flushing waits for each write, for flushPatience at most.
type flushing struct{ queue *vitals.Log }

func (f flushing) Write(line []byte) (int, error) {
	ctx, cancel := context.WithTimeoutCause(context.Background(), flushPatience, errors.New("nothing reads standard output"))
	defer cancel()
	n, err := f.queue.Write(line)
	return n, cmp.Or(err, f.queue.Flush(ctx))
}

func unblocked(stream io.Writer) io.Writer {
	if file, ok := stream.(*os.File); ok {
		stream, _ = vitals.Unblock(file) // one that cannot be changed still takes the log
	}
	return stream
}

// flush writes what neverWait has queued.
func (o *Output) flush() {
	ctx, cancel := context.WithTimeout(context.Background(), flushPatience)
	defer cancel()
	for _, queue := range o.queued {
		queue.Close(ctx)
	}
}

// moving runs a call that may move money. Unless it proves that none moved, every later failure is reported as unknown.
func (o *Output) moving(call func() error) error {
	before := o.sent.Load()
	o.mayMove()
	err := call()
	if err != nil && !errors.Is(err, client.ErrUnknown) {
		o.sent.Store(before)
	}
	return err
}

func (o *Output) mayMove() {
	signal.Ignore(syscall.SIGPIPE) // a closed pipe must not turn a payment into a failure
	// Go ends a panic with 2, which says that nothing was sent. It must end by a signal instead, and dump no key.
	_ = syscall.Setrlimit(syscall.RLIMIT_CORE, new(syscall.Rlimit)) // any process may lower it
	debug.SetTraceback("crash")
	o.sent.Store(true)
}

// Say prints a line of a command's story on standard output, or failing that on standard error.
func (o *Output) Say(format string, args ...any) {
	o.mu.Lock()
	defer o.mu.Unlock()
	line := fmt.Sprintf(format, args...)
	if _, err := fmt.Fprintln(o.stdout, line); err != nil {
		o.failedWrite = cmp.Or(o.failedWrite, err)
		fmt.Fprintf(o.stderr, "quayside: this could not be written to standard output: %s\n", line)
	}
}

// lost returns why some output is missing. Once money has moved that is no failure, since one invites a repeat.
func (o *Output) lost() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sent.Load() {
		return nil
	}
	return o.failedWrite
}

// Progress prints a line about a wait on standard error.
func (o *Output) Progress(format string, args ...any) {
	o.mu.Lock()
	defer o.mu.Unlock()
	fmt.Fprintf(o.stderr, format+"\n", args...)
}

// Result prints a command's result: value with --json, and otherwise the text.
func (o *Output) Result(value any, format string, args ...any) error {
	o.printedResult = true
	if !o.JSON {
		o.Say(format, args...)
		return o.lost()
	}
	if message, ok := value.(proto.Message); ok {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(encoded)
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	o.Say("%s", encoded)
	return o.lost()
}

// Log returns a structured logger on standard error, in JSON with --json.
func (o *Output) Log() *slog.Logger {
	if o.JSON {
		return slog.New(slog.NewJSONHandler(o.stderr, nil))
	}
	return slog.New(slog.NewTextHandler(o.stderr, nil))
}

func (o *Output) fail(err error, code int) {
	o.Progress("quayside: %v", err)
	if o.JSON && !o.printedResult {
		_ = o.Result(map[string]any{"error": err.Error(), "exit_code": code}, "") // standard error has it too
	}
}
