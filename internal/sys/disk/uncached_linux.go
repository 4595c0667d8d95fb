package disk

import "syscall"

const uncached = syscall.O_DIRECT
