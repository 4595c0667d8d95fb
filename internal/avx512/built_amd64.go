package avx512

const built = true
