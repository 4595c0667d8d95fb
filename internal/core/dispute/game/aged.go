package game

// Age makes a new game one whose last block made a root final. It is for benchmarks.
func (s *State) Age(final Final) { s.height, s.final, s.sealed = final.Height, final, final.Batch }
