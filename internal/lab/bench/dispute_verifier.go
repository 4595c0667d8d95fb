package bench

import (
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/tidewell/quayside/internal/lab/chaos"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// downBlocks is how long a killed verifier stays down before it is started again.
	downBlocks = 3
	// startPoll is how soon after it has started a verifier is starved.
	startPoll = 10 * time.Millisecond
)

var (
	answerBucket   = regexp.MustCompile(`(?m)^quayside_verifier_move_answer_blocks_bucket\{le="(\S+)"\} (\S+)$`)
	moveWorkBucket = regexp.MustCompile(`(?m)^quayside_verifier_move_work_seconds_bucket\{le="(\S+)"\} (\S+)$`)
	alertMetric    = regexp.MustCompile(`(?m)^quayside_verifier_alerts_raised_total\{name="(\w+)"\} [1-9]`)
	lagMetric      = regexp.MustCompile(`(?m)^quayside_verifier_lag_blocks (\S+)$`)
)

// VerifierFigures is one life of the verifier, by its own metrics.
type VerifierFigures struct {
	// Answers counts its moves by the blocks from the start of the turn until the
	// first block after the move was sent. Past 6, those are rounded up to a bucket.
	Answers         map[int]int `json:"moves_by_answer_blocks"`
	AnswerMaxBlocks int         `json:"answer_max_blocks"`
	LagMaxBlocks    int         `json:"replay_lag_max_blocks"`
	Alerts          []string    `json:"alerts"` // that it raised at any time
}

func (f *VerifierFigures) String() string {
	return fmt.Sprintf("answered within %d blocks, with replay at most %d behind; its alerts were %v", f.AnswerMaxBlocks, f.LagMaxBlocks, f.Alerts)
}

// limitVerifier changes the verifier's command as the configuration asks.
func (c *DisputeConfig) limitVerifier(node *devnet.Node, cmd *exec.Cmd) {
	if node.Name != deploy.Verifier.Name(0) {
		return
	}
	if c.VerifierCores > 0 {
		cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", c.VerifierCores))
	}
	if c.VerifierBinary != "" {
		cmd.Path = c.VerifierBinary
	}
	if c.VerifierCPUs != "" {
		pinned := exec.Command("taskset", append([]string{"-c", c.VerifierCPUs, cmd.Path}, cmd.Args[1:]...)...)
		cmd.Path, cmd.Args, cmd.Err = pinned.Path, pinned.Args, pinned.Err
	}
}

// checkCPUs refuses a list that the verifier could not be held to.
func checkCPUs(list string) error {
	if list == "" {
		return nil
	}
	if output, err := exec.Command("taskset", "-c", list, "true").CombinedOutput(); err != nil {
		return fmt.Errorf("cannot hold a process to CPUs %q, which needs Linux's taskset: %w: %s", list, err, output)
	}
	return nil
}

// pin moves a running node to other CPUs.
func pin(node *devnet.Node, cpus string) (err error) {
	// A thread that starts during the first try may have the old ones.
	for range 2 {
		err = exec.Command("taskset", "-a", "-p", "-c", cpus, strconv.Itoa(node.PID())).Run()
	}
	if err != nil {
		return fmt.Errorf("moving %s to CPUs %s: %w", node.Name, cpus, err)
	}
	return nil
}

// restart kills the verifier. Unless it has a standby it starts it again, on an empty disk or starved if that is asked for.
func (s *stagehand) restart() error {
	node, killed := s.cluster.Of(deploy.Verifier)[0], time.Now()
	node.Kill()
	if s.Standby {
		return nil
	}
	s.mu.Lock()
	s.result.VerifierRestarted = new(VerifierFigures)
	s.mu.Unlock()
	if s.Wipe {
		if err := node.Wipe(); err != nil {
			return err
		}
	}
	if err := waitUntil(s.ctx, killed.Add(downBlocks*s.BlockTime)); err != nil {
		return err
	}
	if err := node.Start(); err != nil {
		return err
	}
	if s.StarveCPUs != "" {
		if err := s.starve(node); err != nil {
			return err
		}
	}
	err := chaos.Rejoin(s.ctx, node)
	s.result.VerifierRestartS = time.Since(killed).Seconds()
	return err
}

// starve waits until the verifier has counted its cores, and takes them away until its
// duels are over. So it goes on as if it had them all, as it would beside a busy neighbour.
func (s *stagehand) starve(node *devnet.Node) error {
	for _, err := metricsOf(s.ctx, node.Address); err != nil && clock.Sleep(s.ctx, startPoll); {
		_, err = metricsOf(s.ctx, node.Address)
	}
	if err := pin(node, s.StarveCPUs); err != nil {
		return err
	}
	select {
	case <-s.duelsOver:
		return pin(node, s.VerifierCPUs)
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

// sampleVerifier runs after every block, since a restart empties the histograms.
func (s *stagehand) sampleVerifier() {
	s.mu.Lock()
	defer s.mu.Unlock()
	life := s.result.Verifier
	if s.result.VerifierRestarted != nil {
		life = s.result.VerifierRestarted
	}
	s.tasks.Go(func() error {
		text, _ := metricsOf(s.ctx, s.cluster.Verifiers[0]) // the verifier may have been killed
		s.mu.Lock()
		defer s.mu.Unlock()
		life.read(text)
		buckets := numbersIn(text, moveWorkBucket)
		for _, bucket := range buckets {
			if limit, count := bucket[0], bucket[1]; count < buckets[len(buckets)-1][1] {
				s.result.MoveWorkOverS = max(s.result.MoveWorkOverS, limit)
			}
		}
		return nil
	})
}

// read adds a scrape of the verifier's metrics. Scrapes may come in any order.
func (f *VerifierFigures) read(metrics string) {
	for _, lag := range numbersIn(metrics, lagMetric) {
		f.LagMaxBlocks = max(f.LagMaxBlocks, int(lag[0]))
	}
	for _, alert := range alertMetric.FindAllStringSubmatch(metrics, -1) {
		if !slices.Contains(f.Alerts, alert[1]) {
			f.Alerts = append(f.Alerts, alert[1])
		}
	}
	below := 0
	for _, bucket := range numbersIn(metrics, answerBucket) {
		// No move lands after its clock has run out, so the bucket with no limit stays empty.
		if limit, count := int(bucket[0]), int(bucket[1]); count > below {
			if f.Answers == nil {
				f.Answers = map[int]int{}
			}
			f.Answers[limit], f.AnswerMaxBlocks = max(f.Answers[limit], count-below), max(f.AnswerMaxBlocks, limit)
			below = count
		}
	}
}
