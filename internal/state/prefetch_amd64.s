#include "textflag.h"

// func prefetch(cells []*Cell)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ cells_base+0(FP), SI
	MOVQ cells_len+8(FP), CX
	JMP  test

next:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	ADDQ       $8, SI

test:
	DECQ CX
	JGE  next
	RET
