// Package borsh has values as bytes, by docs/protocol.md. Integers are unsigned, and arrays are of bytes.
package borsh

import (
	"encoding/binary"
	"errors"
	"reflect"
)

// Encode encodes values end to end. A pointer is an optional value.
func Encode(values ...any) (out []byte) {
	for _, value := range values {
		out = encode(out, reflect.ValueOf(value))
	}
	return out
}

func encode(out []byte, v reflect.Value) []byte {
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			out = encode(out, v.Field(i))
		}
	case reflect.Slice, reflect.String:
		out = binary.LittleEndian.AppendUint32(out, uint32(v.Len()))
		for i := range v.Len() {
			out = encode(out, v.Index(i))
		}
	case reflect.Array:
		for i := range v.Len() {
			out = append(out, byte(v.Index(i).Uint()))
		}
	case reflect.Pointer:
		if v.IsNil() {
			return append(out, 0)
		}
		out = encode(append(out, 1), v.Elem())
	case reflect.Bool:
		out, _ = binary.Append(out, binary.LittleEndian, v.Bool())
	default:
		out = binary.LittleEndian.AppendUint64(out, v.Uint())[:len(out)+int(v.Type().Size())]
	}
	return out
}

// Decode decodes the start of in, and returns what is left.
func Decode(in []byte, into any) (rest []byte, err error) {
	d := Decoder{In: in}
	d.value(reflect.ValueOf(into).Elem())
	return d.In, d.Err
}

// A Decoder takes values from the start of In. Once the bytes have ended, Err is set and it gives zeros.
type Decoder struct {
	In  []byte
	Err error
}

// Take takes n bytes.
func (d *Decoder) Take(n int) (taken []byte) {
	if len(d.In) < n {
		d.In, d.Err = nil, errors.New("the bytes end too soon")
		return make([]byte, n)
	}
	taken, d.In = d.In[:n], d.In[n:]
	return taken
}

// Number takes an integer of size bytes.
func (d *Decoder) Number(size int) uint64 {
	var wide [8]byte
	copy(wide[:], d.Take(size))
	return binary.LittleEndian.Uint64(wide[:])
}

func (d *Decoder) value(v reflect.Value) {
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			d.value(v.Field(i))
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 0, 0))
		for n := d.Number(4); n > 0 && d.Err == nil; n-- {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			d.value(v.Index(v.Len() - 1))
		}
	case reflect.Array:
		copy(v.Bytes(), d.Take(v.Len()))
	case reflect.Bool:
		v.SetBool(d.Number(1) == 1)
	case reflect.Pointer:
		if d.Number(1) != 0 {
			v.Set(reflect.New(v.Type().Elem()))
			d.value(v.Elem())
		}
	default:
		v.SetUint(d.Number(int(v.Type().Size())))
	}
}
