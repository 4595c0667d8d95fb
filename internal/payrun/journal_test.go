package payrun

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewell/quayside/internal/durable"
)

func TestEachAttemptAnswersForOneRow(t *testing.T) {
	a, b, c, d, gone := Payment{Account: 1}, Payment{Account: 2}, Payment{Account: 3}, Payment{Account: 4}, Payment{Account: 5}
	j := &journal{path: filepath.Join(t.TempDir(), "j"), Transactions: []*transaction{
		{Height: 1, Payments: []Payment{a, b, a, gone}, Failures: map[int]string{0: "insufficient_funds", 1: "insufficient_funds"}},
		{Height: 2, Payments: []Payment{b}},
		{Payments: []Payment{c}},
		{void: true, Payments: []Payment{d}},
	}}
	if err := j.save(); err != nil {
		t.Fatal(err)
	}
	j, err := openJournal(j.path, "", 0)
	if err != nil {
		t.Fatal(err)
	}
	rows := []Row{{Payment: d}, {Payment: c}, {Payment: b}, {Payment: a}, {Payment: a}, {Payment: a}}
	got := fmt.Sprint(j.match(rows))
	for _, row := range rows {
		got += ", " + row.Result.String()
	}
	if want := "map[5:{5 0 0 0}], not sent, unknown, paid, paid, failed, not sent"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}

	if err := os.Truncate(j.path, 40); err != nil {
		t.Fatal(err)
	}
	if _, err := openJournal(j.path, "", 0); !errors.Is(err, durable.ErrDamaged) {
		t.Errorf("a cut journal gave %v", err)
	}
}
