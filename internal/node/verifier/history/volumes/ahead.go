package volumes

import (
	"context"
	"iter"
)

// ahead yields, in order, all that work makes of each input, until the first error. It works on later inputs
// meanwhile: on none at first, so that a reader who wants little wastes little, and then on up to most.
func ahead[In, Out any](ctx context.Context, most int, inputs iter.Seq2[In, error], work func(context.Context, In) ([]Out, error)) iter.Seq2[Out, error] {
	type result struct {
		outputs []Out
		err     error
	}
	type job struct {
		input In
		done  chan result
	}
	return func(yield func(Out, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		jobs := make(chan job, most)
		defer close(jobs)
		serve := func() { // one goroutine does many, since growing its stack takes as long as a read
			for j := range jobs {
				outputs, err := work(ctx, j.input)
				j.done <- result{outputs, err}
			}
		}
		var queue []chan result
		window, serving := 1, 0
		drain := func(all bool) bool {
			for len(queue) > 0 && (all || len(queue) >= window || len(queue[0]) > 0) {
				done := <-queue[0]
				queue, window = queue[1:], min(window+1+window/2, most)
				if done.err != nil {
					yield(*new(Out), done.err)
					return false
				}
				for _, output := range done.outputs {
					if !yield(output, nil) {
						return false
					}
				}
			}
			return true
		}
		for input, err := range inputs {
			done := make(chan result, 1)
			queue = append(queue, done)
			if err != nil {
				done <- result{err: err}
				break
			}
			jobs <- job{input, done}
			if serving < len(queue) {
				serving++
				go serve()
			}
			if !drain(false) {
				return
			}
		}
		drain(true)
	}
}

// listed yields a list, or else an error.
func listed[T any](list []T, err error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		if err != nil {
			yield(*new(T), err)
			return
		}
		for _, item := range list {
			if !yield(item, nil) {
				return
			}
		}
	}
}
