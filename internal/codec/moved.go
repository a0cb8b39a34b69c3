// Package codec forwards to the public package codec, until its last importer has been changed.
package codec

import "github.com/ferrowise/cellgate/codec"

type Coder = codec.Coder

var ErrMalformed = codec.ErrMalformed

func Writer(buf []byte) Coder                                         { return codec.Writer(buf) }
func Reader(buf []byte) Coder                                         { return codec.Reader(buf) }
func WireWriter(buf []byte) Coder                                     { return codec.WireWriter(buf) }
func WireReader(buf []byte) Coder                                     { return codec.WireReader(buf) }
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, v *T)     { codec.Uint(c, v) }
func Int[T ~int | ~int64](c *Coder, v *T)                             { codec.Int(c, v) }
func Bool(c *Coder, v *bool)                                          { codec.Bool(c, v) }
func Bytes(c *Coder, v *[]byte)                                       { codec.Bytes(c, v) }
func String(c *Coder, v *string)                                      { codec.String(c, v) }
func Slice[T any](c *Coder, v *[]T, limit int, item func(*Coder, *T)) { codec.Slice(c, v, limit, item) }
func Optional[T any](c *Coder, v **T, item func(*Coder, *T))          { codec.Optional(c, v, item) }
func Struct[T any](c *Coder, v *T, layout func(*Coder, *T))           { codec.Struct(c, v, layout) }
