package cli

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// The rules in this file apply to every command, so that no value is dropped and no unset shell variable selects
// a default, such as another cluster, every account or an unconditional write.

// positiveFlagNames lists the numeric flags whose zero value means that the flag is absent.
var positiveFlagNames = []string{
	"expected-revision", "limit", "revocations-per-minute", "write-bytes-per-minute", "shards", "nodes-per-zone", "voters-per-zone", "ttl", "lifetime",
	"expires-within", "unused-for",
}

// keyedFlagNames lists the flags that take KEY=VALUE, besides those of type stringToString.
var keyedFlagNames = []string{"set"}

// validateCommandLine parses commandLine again without setting anything, since flags keeps only the last of
// several values. arguments are the positional ones.
func validateCommandLine(flags *pflag.FlagSet, commandLine, arguments []string) error {
	if index := slices.Index(arguments, ""); index >= 0 {
		return newUsageError("argument %d is empty, expected a value", index+1)
	}
	parser := pflag.NewFlagSet("", pflag.ContinueOnError)
	parser.AddFlagSet(flags)
	valuesByTarget := make(map[string]string)
	return parser.ParseAll(commandLine, func(flag *pflag.Flag, text string) error {
		if text == "" {
			return newUsageError("--%s is empty, expected a value", flag.Name)
		}
		if slices.Contains(positiveFlagNames, flag.Name) && slices.Contains([]string{"0", "0s", "0B"}, flag.Value.String()) {
			return newUsageError("--%s=%s, expected a positive value", flag.Name, text)
		}
		for _, assignment := range listAssignments(flag, text) {
			if previous, found := valuesByTarget[assignment.target]; found && previous != assignment.value {
				return newUsageError("--%s is repeated with different values, expected one", assignment.target)
			}
			valuesByTarget[assignment.target] = assignment.value
		}
		return nil
	})
}

// flagAssignment replaces the value of target, which is a flag's name, followed by a key if the flag has keys.
type flagAssignment struct{ target, value string }

// listAssignments returns what one occurrence of flag replaces. An element of a list replaces nothing.
func listAssignments(flag *pflag.Flag, text string) (assignments []flagAssignment) {
	pairs := []string{text}
	switch _, isList := flag.Value.(pflag.SliceValue); {
	case flag.Value.Type() == "stringToString":
		pairs = strings.Split(text, ",")
	case slices.Contains(keyedFlagNames, flag.Name):
	case isList:
		return nil
	default:
		return []flagAssignment{{flag.Name, text}}
	}
	for _, pair := range pairs {
		key, value, _ := strings.Cut(pair, "=")
		assignments = append(assignments, flagAssignment{flag.Name + " " + key, value})
	}
	return assignments
}

// extendFlag gives a duration the unit d, keeps an integer from being octal, and makes a list of scopes or audiences refuse a comma.
func extendFlag(flag *pflag.Flag) {
	switch flag.Value.(type) {
	case *dayDurationValue, *decimalValue, *labelListValue:
		return // Cobra has merged the flag into a second set.
	}
	switch list, isList := flag.Value.(listValue); {
	case flag.Value.Type() == "duration":
		flag.Value = &dayDurationValue{flag.Value}
		if flag.DefValue == "0s" {
			flag.DefValue = "0" // The help omits this default.
		}
	case integerTypePattern.MatchString(flag.Value.Type()):
		flag.Value = &decimalValue{flag.Value}
	case flag.Value.Type() == "uintSlice" && flag.DefValue == "[]":
		flag.DefValue = "" // The help omits this default.
	case isList && (flag.Name == "scope" || flag.Name == "audience"):
		flag.Value, flag.DefValue = &labelListValue{list}, ""
	}
}

// dayDurationValue is a duration flag that also accepts days, as in 90d or 1d12h.
type dayDurationValue struct{ pflag.Value }

func (v *dayDurationValue) Set(text string) error {
	if duration, isValid := parseAge(text); isValid {
		text = duration.String()
	}
	if v.Value.Set(text) != nil {
		return errors.New("expected a duration with the units d, h, m, s or ms, as in 90d or 1h30m")
	}
	return nil
}

var (
	integerTypePattern  = regexp.MustCompile(`^u?int\d*$`)
	leadingZerosPattern = regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)
)

// decimalValue is an integer flag that reads 010 as ten.
type decimalValue struct{ pflag.Value }

func (v *decimalValue) Set(text string) error {
	return v.Value.Set(leadingZerosPattern.ReplaceAllString(text, "$1$2"))
}

type listValue interface {
	pflag.Value
	pflag.SliceValue
}

// labelListValue is a list of scopes or audiences. A comma is legal in one, so a,b is ambiguous, and either reading
// could grant what was not intended. A backslash is not legal, and so can escape the comma.
type labelListValue struct{ listValue }

func (v *labelListValue) Set(text string) error {
	if strings.Count(text, ",") != strings.Count(text, `\,`) {
		return errors.New(`repeat the flag for each value, or write '\,' for a comma inside one`)
	}
	return v.listValue.Set(strings.ReplaceAll(text, `\,`, ","))
}
