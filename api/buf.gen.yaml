version: v2
managed:
  enabled: true
  override:
    - file_option: go_package
      value: github.com/tidewell/quayside/api
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=github.com/tidewell/quayside/api
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: [module=github.com/tidewell/quayside/api, simple]
