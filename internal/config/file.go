// Package config reads and writes the TOML files of nodes and client profiles.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"github.com/tessaly/registry/internal/base/atomicfile"
)

// Document is a pointer to the struct of one kind of file. String fields tagged `config:"path"`, in
// nested structs too, are file system paths.
type Document interface {
	// Validate reports the first invalid value by its TOML key.
	Validate() error
}

// Load decodes the file at path over the defaults that document holds, expands environment variables, resolves
// relative paths against the file's directory, and validates the result. An unknown key is an error.
func Load(path string, document Document) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(document); err != nil {
		return describeDecodeError(path, data, err)
	}
	var table map[string]any
	if err := toml.Unmarshal(data, &table); err != nil {
		return describeDecodeError(path, data, err)
	}
	if err := refuseRepeatedKeys(table); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err := expandVariables(reflect.ValueOf(document)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	resolvePaths(reflect.ValueOf(document), directory)
	if err := document.Validate(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Write validates document and atomically writes it to path. Paths are written as they are.
func Write(path string, document Document) error {
	if err := document.Validate(); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	data, err := toml.Marshal(document)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return atomicfile.Write(path, data, 0o644)
}

// refuseRepeatedKeys fails for two keys of a table that differ only in case. They are distinct in TOML, but the
// decoder matches both to one field, and keeps the last.
func refuseRepeatedKeys(value any) (err error) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			err = cmp.Or(err, refuseRepeatedKeys(element))
		}
	case map[string]any:
		spellings := make(map[string]string)
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if other, found := spellings[strings.ToLower(key)]; found {
				return fmt.Errorf("key %q repeats %q", key, other)
			}
			spellings[strings.ToLower(key)] = key
			err = cmp.Or(err, refuseRepeatedKeys(value[key]))
		}
	}
	return err
}

func describeDecodeError(path string, data []byte, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var errs []error
		for _, missing := range unknown.Errors {
			line, _ := missing.Position()
			errs = append(errs, fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(missing.Key(), ".")))
		}
		return errors.Join(errs...)
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := malformed.Position()
		err = correctCharacterName(err, bytes.Split(data, []byte("\n")), line, column)
		if key := strings.Join(malformed.Key(), "."); key != "" {
			return fmt.Errorf("%s:%d: key %q: %w", path, line, key, err)
		}
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	return fmt.Errorf("%s: %w", path, err)
}

// correctCharacterName rewrites the decoder's message about the character at line and column, both from 1. For a
// character of several bytes, the decoder names the first byte as if it were a code point.
func correctCharacterName(err error, lines [][]byte, line, column int) error {
	if line < 1 || line > len(lines) {
		return err
	}
	rest := lines[line-1][min(max(column-1, 0), len(lines[line-1])):]
	index := bytes.IndexFunc(rest, func(character rune) bool { return character >= utf8.RuneSelf })
	if index < 0 {
		return err
	}
	name := "a byte that is not UTF-8"
	if character, size := utf8.DecodeRune(rest[index:]); size > 1 {
		name = fmt.Sprintf("%#U", character)
	}
	return errors.New(strings.Replace(err.Error(), fmt.Sprintf("%#U", rest[index]), name, 1))
}

func resolvePaths(value reflect.Value, directory string) {
	value = reflect.Indirect(value)
	if value.Kind() == reflect.Slice {
		for index := range value.Len() {
			resolvePaths(value.Index(index), directory)
		}
	}
	if value.Kind() != reflect.Struct {
		return
	}
	for field, fieldValue := range value.Fields() {
		if field.Tag.Get("config") != "path" {
			resolvePaths(fieldValue, directory)
		} else if path := fieldValue.String(); path != "" && !filepath.IsAbs(path) {
			fieldValue.SetString(filepath.Join(directory, path))
		}
	}
}
