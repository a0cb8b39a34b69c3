//go:build modules

package tracing

// No build has this file. It keeps a recent genproto in go.mod, here and in applications. Pebble asks for one from
// before that module was split, the exporter asks for its parts, and `go mod tidy` refuses a package that is in both.
import _ "google.golang.org/genproto/protobuf/field_mask"
