package timetable

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tidewell/quayside/internal/sys/stage"
)

// leastShown of a goroutine or a core would not round to nothing.
const leastShown = 0.005

// String gives the nodes or machines of one role a row, with their mean. The fields have each alone.
func (t *Table) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Where the time went: %d transactions were accepted in %.1f s.\n", t.Transactions, t.Seconds)
	for i, limit := range t.Limits {
		fmt.Fprintf(&text, "%s %.1f s: %s.\n", []string{"The limit is", "The next is"}[min(i, 1)], limit.Seconds, limit.How)
	}
	if len(t.Unread) > 0 {
		fmt.Fprintf(&text, "No times could be read from %s.\n", strings.Join(t.Unread, ", "))
	}
	for _, part := range []func(io.Writer){t.printPhases, t.printMachines, t.printStages} {
		columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		part(columns)
		_ = columns.Flush() // a builder takes everything
	}
	return strings.TrimSuffix(text.String(), "\n")
}

func (t *Table) printPhases(w io.Writer) {
	if len(t.Phases) == 0 {
		return
	}
	fmt.Fprintf(w, "\nMilliseconds from a block's first arrival, for the median block (and the worst), by clocks matched to within %.0f\n", max(1, t.ClockDoubtMs))
	fmt.Fprintln(w, "phase\thalf\t90%\tlast\twho was last, and why")
	for _, p := range t.Phases {
		fmt.Fprintf(w, "%s %s\t%v\t%v\t%v\t%s in %d of %d; %s\n", some(p.Nodes, p.Role), p.Phase, p.Half, p.Most, p.Last, p.Usual.Node, p.UsualBlocks, p.Blocks, p.Usual.Why)
		if p.Worst.Why != p.Usual.Why {
			fmt.Fprintf(w, "\t\t\t\t%s in the worst; %s\n", p.Worst.Node, p.Worst.Why)
		}
	}
}

func (s Spread) String() string { return fmt.Sprintf("%.0f (%.0f)", s.MedianMs, s.WorstMs) }

func (t *Table) printMachines(w io.Writer) {
	if len(t.Machines) == 0 {
		return
	}
	fmt.Fprintln(w, "\nmachine, in cores\tcomputing\tkernel\tdisk wait\twithheld\tidle\tMB/s in\tout\tto disk")
	holds := func(m *Machine) string {
		if len(m.roles) > 1 {
			return some(len(m.roles), "node") + " with " + m.Nodes[0]
		}
		return m.roles[0]
	}
	for _, like := range groups(t.Machines, holds) {
		fmt.Fprint(w, some(len(like), holds(like[0])))
		for _, mode := range modes {
			fmt.Fprintf(w, "\t%.1f", mean(like, func(m *Machine) float64 { return m.Cores[mode] }))
		}
		fmt.Fprintf(w, "\t%.1f\t%.1f\t%.1f\n", mean(like, func(m *Machine) float64 { return m.In }),
			mean(like, func(m *Machine) float64 { return m.Out }), mean(like, func(m *Machine) float64 { return m.Written }))
	}
}

func (t *Table) printStages(w io.Writer) {
	if len(t.Nodes) == 0 {
		return
	}
	fmt.Fprintln(w, "\nstage, in goroutines\tbusy\tsending\tdisk\twaiting for")
	for _, like := range groups(t.Nodes, func(u *Usage) string { return u.Role }) {
		fmt.Fprintf(w, "%s\t\t\t\t(the process used %.2f cores)\n", some(len(like), like[0].Role), mean(like, func(u *Usage) float64 { return u.Cores }))
		stages := map[string]map[string]float64{}
		for _, u := range like {
			for name, states := range u.Stages {
				if stages[name] == nil {
					stages[name] = map[string]float64{}
				}
				for state, goroutines := range states {
					stages[name][state] += goroutines / float64(len(like))
				}
			}
		}
		for _, name := range slices.Sorted(maps.Keys(stages)) {
			printStage(w, name, stages[name])
		}
	}
}

func printStage(w io.Writer, name string, states map[string]float64) {
	maps.DeleteFunc(states, func(_ string, goroutines float64) bool { return goroutines < leastShown })
	if len(states) == 0 {
		return
	}
	fmt.Fprint(w, "  ", name)
	for _, state := range []string{stage.Busy, stage.Sending, stage.Disk} {
		if states[state] == 0 {
			fmt.Fprint(w, "\t-")
		} else {
			fmt.Fprintf(w, "\t%.2f", states[state])
		}
		delete(states, state)
	}
	waits := slices.SortedFunc(maps.Keys(states), func(a, b string) int { return cmp.Or(cmp.Compare(states[b], states[a]), cmp.Compare(a, b)) })
	for i, what := range waits {
		waits[i] = fmt.Sprintf("%s %.2f", what, states[what])
	}
	fmt.Fprintf(w, "\t%s\n", cmp.Or(strings.Join(waits, ", "), "-"))
}

// groups puts together the items that have one key, in the order of each group's first.
func groups[T any](items []T, key func(T) string) (all [][]T) {
	for _, item := range items {
		if i := slices.IndexFunc(all, func(group []T) bool { return key(group[0]) == key(item) }); i >= 0 {
			all[i] = append(all[i], item)
		} else {
			all = append(all, []T{item})
		}
	}
	return all
}

func mean[T any](items []T, of func(T) float64) (sum float64) {
	for _, item := range items {
		sum += of(item)
	}
	return sum / float64(len(items))
}

func some(count int, noun string) string {
	if count == 1 {
		return noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
