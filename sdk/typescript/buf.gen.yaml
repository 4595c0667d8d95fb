version: v2
clean: true
inputs:
  - directory: ../../proto
    paths:
      - ../../proto/quayside/v1/relay.proto
      - ../../proto/quayside/v1/sequencer.proto
      - ../../proto/quayside/v1/verifier.proto
plugins:
  - local: protoc-gen-es
    out: src/gen
    opt: [target=ts, import_extension=js]
