//go:build guest

#include "go_asm.h"
#include "textflag.h"

// entry is the image's first instruction. RAM and the registers are zero.
TEXT ·entry(SB), NOSPLIT|NOFRAME, $0-0
	// Compiled code reads its stack guard at 16(g). There it finds zero, which
	// always passes: the image builder has proved that the stack is deep enough.
	MOV	$(const_stackTop-64), g
	MOV	$(const_stackTop-128), X2
	MOV	$const_stackTop, A0
	MOV	A0, 8(X2)
	CALL	·run(SB)
	MOV	$const_callHalt, A7
	ECALL
	UNDEF
