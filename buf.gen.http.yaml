# The HTTP/JSON handlers are a separate package, so that users of the Go client do not link grpc-gateway.
version: v2
inputs:
  - directory: .
    paths: [api/tessaly/v1]
plugins:
  - local: [go, tool, -modfile=tools/generate/go.mod, protoc-gen-grpc-gateway]
    out: internal/gateway/adapter/tessalyv1
    strategy: all
    opt: [module=github.com/tessaly/registry/api/tessaly/v1, standalone=true, grpc_api_configuration=api/http.yaml]
  - local: [go, tool, -modfile=tools/generate/go.mod, protoc-gen-openapiv2]
    out: api
    strategy: all
    opt:
      - grpc_api_configuration=api/http.yaml
      - openapi_configuration=api/openapi-options.yaml
      - allow_merge=true
      - merge_file_name=openapi
      - json_names_for_fields=false
