package lanternpay

// Reading JSON as the validators do. Go's own reader ignores the case of names, takes the last of two, and leaves what is
// missing at zero. So it could verify one value while every other program shows another.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// closed are the types that refuse a name which they do not have.
var closed = []reflect.Type{
	reflect.TypeFor[Transfer](), reflect.TypeFor[Payment](), reflect.TypeFor[Genesis](), reflect.TypeFor[Roster](),
	reflect.TypeOf(Genesis{}.Parameters), reflect.TypeOf(Genesis{}.Validators).Elem(), reflect.TypeOf(Roster{}.Descriptors).Elem(),
}

// field is one of a struct's, or of one that it embeds.
type field struct {
	name, option string
	value        reflect.Value
}

// parseJSON takes UTF-8, or UTF-16 with its byte order mark.
func parseJSON(text []byte, into any) error {
	for mark, order := range map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian} {
		if units := make([]uint16, len(text)/2); bytes.HasPrefix(text, []byte(mark)) && len(text)%2 == 0 {
			_, _ = binary.Decode(text, order, units) // The lengths match.
			text = []byte(string(utf16.Decode(units)))
		}
	}
	if !utf8.Valid(text) {
		return errors.New("it is not UTF-8")
	}
	var whole json.RawMessage
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &whole); err != nil {
		return err
	}
	return decode(whole, field{value: reflect.ValueOf(into).Elem()})
}

func decode(raw json.RawMessage, into field) error {
	v := into.value
	switch kind := v.Kind(); {
	case string(raw) == "null":
		return errors.New("it is null")
	case kind == reflect.Struct:
		return decodeStruct(raw, v)
	case kind == reflect.Slice:
		var items []json.RawMessage
		if err := json.Unmarshal(raw, &items); err != nil {
			return err
		}
		v.Set(reflect.MakeSlice(v.Type(), len(items), len(items)))
		for i, item := range items {
			if err := decode(item, field{value: v.Index(i)}); err != nil {
				return err
			}
		}
		return nil
	case kind == reflect.Array || into.option == "string":
		var text string
		if err := json.Unmarshal(raw, &text); err != nil {
			return err
		}
		return decodeText(text, v)
	}
	return json.Unmarshal(raw, v.Addr().Interface())
}

// decodeText reads an amount, hex in any case, or an address in one case.
func decodeText(text string, v reflect.Value) error {
	lower := bytes.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r - 'A' + 'a'
		}
		return r
	}, []byte(text))
	switch into := v.Addr().Interface().(type) {
	case *uint64:
		var err error
		*into, err = strconv.ParseUint(text, 10, 64)
		return err
	case *Address:
		if text != string(lower) && text != strings.ToUpper(text) {
			return errors.New("an address has mixed case")
		}
		return into.UnmarshalText(lower)
	}
	return Unhex(v.Bytes(), lower)
}

func decodeStruct(raw json.RawMessage, v reflect.Value) error {
	fields := fieldsOf(v)
	isRead := make([]bool, len(fields))
	decoder := json.NewDecoder(bytes.NewReader(raw))
	opening, err := decoder.Token()
	if err != nil || opening != json.Delim('{') && opening != json.Delim('[') {
		return errors.New("it is no object")
	}
	// A list gives the fields in their order.
	for place := 0; decoder.More(); place++ {
		at, mayIgnore := place, false
		if opening == json.Delim('{') {
			name, _ := decoder.Token() // The whole is known to be JSON.
			at = slices.IndexFunc(fields, func(f field) bool { return f.name == name })
			mayIgnore = !slices.Contains(closed, v.Type())
		}
		var value json.RawMessage
		switch err := decoder.Decode(&value); {
		case err != nil:
			return err
		case at < 0 && mayIgnore:
			continue
		case at < 0 || at >= len(fields):
			return errors.New("it has an unknown field")
		case isRead[at]:
			return fmt.Errorf("%s comes twice", fields[at].name)
		}
		if err := decode(value, fields[at]); err != nil {
			return fmt.Errorf("%s: %w", fields[at].name, err)
		}
		isRead[at] = true
	}
	for at, f := range fields {
		if !isRead[at] && f.option != "omitempty" {
			return fmt.Errorf("%s is missing", f.name)
		}
	}
	return nil
}

func fieldsOf(v reflect.Value) (all []field) {
	for declared, value := range v.Fields() {
		name, option, _ := strings.Cut(declared.Tag.Get("json"), ",")
		if declared.Anonymous && name == "" {
			all = append(all, fieldsOf(value)...)
		} else {
			all = append(all, field{cmp.Or(name, strings.ToLower(declared.Name)), option, value})
		}
	}
	return all
}
