package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
)

// A cost has seconds on the clock and of the processor, and the peak of memory.
type cost struct{ wall, processor, megabytes float64 }

func (c cost) atLeast(d cost) cost {
	return cost{max(c.wall, d.wall), max(c.processor, d.processor), max(c.megabytes, d.megabytes)}
}

// costs only orders and admits jobs. It never decides which run.
type costs map[id]cost

const costsHeader = "# Kind, group, name, seconds, processor seconds, peak MB. 'go run ./scripts/queue -learn LOG' rewrites this.\n"

// of returns a job's row. Without one it guesses, from the same test without the race detector or else from the group's mean.
func (t costs) of(job id) cost {
	if c, ok := t[job]; ok {
		return c
	}
	if c, ok := t[id{plain, job.group, job.name}]; ok && job.kind == race {
		return cost{c.wall * 1.7, c.processor * 4.7, c.megabytes * 6}
	}
	var sum cost
	var rows float64
	for other, c := range t {
		if other.kind == job.kind && other.group == job.group {
			sum, rows = cost{sum.wall + c.wall, sum.processor + c.processor, sum.megabytes + c.megabytes}, rows+1
		}
	}
	if rows == 0 {
		return cost{60, 60, 1000}
	}
	return cost{sum.wall / rows, sum.processor / rows, sum.megabytes / rows}
}

func (t costs) add(row string) error {
	var job id
	var c cost
	if _, err := fmt.Sscan(row, &job.kind, &job.group, &job.name, &c.wall, &c.processor, &c.megabytes); err != nil {
		return fmt.Errorf("the row %q is not a kind, a group, a name and three numbers: %w", row, err)
	}
	t[job] = c
	return nil
}

func readCosts(path string) (costs, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := costs{}
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			if err := t.add(line); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	return t, nil
}

// passedLine matches what queue.announce prints.
var passedLine = regexp.MustCompile(`(?m)^ *\d+ s  ok +(\S+ \S+ \S+): ([\d.]+) s, ([\d.]+) s of processor, (\d+) MB`)

// learn replaces the rows of the jobs that passed in a log, and keeps the others.
func learn(path, log string) error {
	t, err := readCosts(path)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(log)
	if err != nil {
		return err
	}
	passed := passedLine.FindAllStringSubmatch(string(text), -1)
	if len(passed) == 0 {
		return fmt.Errorf("%s shows no job that passed", log)
	}
	for _, match := range passed {
		if err := t.add(strings.Join(match[1:], " ")); err != nil {
			return err
		}
	}
	var rows []string
	for job, c := range t {
		rows = append(rows, fmt.Sprintf("%s %.1f %.1f %.0f\n", job, c.wall, c.processor, c.megabytes))
	}
	slices.Sort(rows)
	return os.WriteFile(path, []byte(costsHeader+strings.Join(rows, "")), 0o644)
}
