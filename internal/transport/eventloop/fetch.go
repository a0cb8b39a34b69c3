package eventloop

import (
	"crypto/tls"
	"reflect"
	"unsafe"

	"github.com/ferrowise/cellgate/internal/sys/prefetch"
)

// With one request at a time, a connection's TLS state has left the processor's caches by each read and each
// write. It is a chain of small objects, and waiting for one after another takes far longer than the cryptography.

// cipherMemory is where one direction's keys lie. It is only prefetched, and never read.
type cipherMemory [2][]byte

// findCipher follows the pointers from tls.Conn's field "in" or "out". It finds nothing if the library has moved them.
func findCipher(secure *tls.Conn, direction string) (found cipherMemory) {
	link := reflect.ValueOf(secure).Elem().FieldByName(direction)
	for i, name := range [...]string{"cipher", "aead"} {
		if link.Kind() != reflect.Struct {
			break
		}
		link = link.FieldByName(name)
		if link.Kind() != reflect.Interface || link.Elem().Kind() != reflect.Pointer || link.Elem().IsNil() {
			break
		}
		pointer := link.Elem()
		link = pointer.Elem()
		found[i] = unsafe.Slice((*byte)(pointer.UnsafePointer()), link.Type().Size())
	}
	return found
}

func (c *Conn) fetchTLS(keys *cipherMemory) {
	if c.tls != nil {
		prefetch.Value(c.tls)
		prefetch.Bytes(keys[0])
		prefetch.Bytes(keys[1])
	}
}

// FetchForSend starts fetching the memory that Send will need, beyond the Conn itself.
func (c *Conn) FetchForSend() { c.fetchTLS(&c.sendKeys) }
