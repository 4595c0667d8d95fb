package main

// A chain from before 0.2.0 is moved by an act.

func playMoved(r *Run) {
	abort("not written")
}
