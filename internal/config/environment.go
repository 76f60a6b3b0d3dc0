package config

import (
	"cmp"
	"fmt"
	"os"
	"reflect"
	"regexp"
)

// variablePattern requires the prefix, so that a file cannot copy another program's secret into a log or an error.
var variablePattern = regexp.MustCompile(`\$\{(TESSALY_[^}]*)\}`)

// expandVariables replaces each ${TESSALY_NAME} in the strings of a decoded document with that environment variable.
// A variable's value is never parsed as TOML or expanded again. An unset or empty variable is an error.
func expandVariables(value reflect.Value) (err error) {
	switch value = reflect.Indirect(value); value.Kind() {
	case reflect.String:
		value.SetString(variablePattern.ReplaceAllStringFunc(value.String(), func(reference string) string {
			name := variablePattern.FindStringSubmatch(reference)[1]
			replacement := os.Getenv(name)
			if replacement == "" {
				err = cmp.Or(err, fmt.Errorf("value %q: the environment variable %s is unset or empty", value.String(), name))
			}
			return replacement
		}))
	case reflect.Slice:
		for index := range value.Len() {
			err = cmp.Or(err, expandVariables(value.Index(index)))
		}
	case reflect.Map:
		for _, key := range value.MapKeys() {
			element := reflect.New(value.Type().Elem()).Elem()
			element.Set(value.MapIndex(key))
			err = cmp.Or(err, expandVariables(element))
			value.SetMapIndex(key, element)
		}
	case reflect.Struct:
		for _, fieldValue := range value.Fields() {
			err = cmp.Or(err, expandVariables(fieldValue))
		}
	default:
	}
	return err
}
