package api

// SignatureTagBytes is how much of a signature is in [Transaction.SignatureTag].
const SignatureTagBytes = 4
