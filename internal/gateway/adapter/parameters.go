package adapter

import (
	"cmp"
	"encoding/hex"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/tessaly/registry/internal/core/registry"
)

const (
	scopeParameter    = "scope"
	audienceParameter = "audience"
	// hexSuffix follows either name if the value is hexadecimal. kube-apiserver undoes any percent-encoding of its webhook's path.
	hexSuffix = "_hex"
	// trustSendTimeParameter is the caller's statement that it sets sendTimeHeader itself. Proxies forward an
	// end user's headers by default, but the URL that they call comes from their configuration.
	trustSendTimeParameter = "trust_send_time"
	// maxParameterCount bounds a query or a form, which is parsed before its sender is authenticated.
	maxParameterCount = 128
)

// checkParameters collects the options of one HTTP check from its query, form and headers. Its strings share
// the request's memory or its own, and are valid until reset.
type checkParameters struct {
	// scope joins the required scopes with spaces.
	scope         []byte
	audience      string
	trustSendTime string
	// unescaped backs the names and values that had escapes.
	unescaped []byte
}

func (p *checkParameters) reset() {
	*p = checkParameters{scope: p.scope[:0], unescaped: p.unescaped[:0]}
}

func (p *checkParameters) getRequirement() registry.Requirement {
	return registry.Requirement{Scope: shareAsString(p.scope), Audience: p.audience}
}

// addQuery refuses an unknown parameter other than ignoredName, because a misspelled scope would admit every token.
func (p *checkParameters) addQuery(query, ignoredName string) error {
	if err := validateParameterCount(query); err != nil {
		return err
	}
	for parameter := range strings.SplitSeq(query, "&") {
		name, value, err := p.decodeParameter(parameter)
		switch {
		case err != nil:
			err = newArgumentError("parse the query: %v", err)
		case parameter == "" || (name == ignoredName && name != ""):
		case isRequirementParameter(name):
			err = p.addRequirement(name, value)
		case name != trustSendTimeParameter:
			err = newArgumentError("unknown query parameter %.40q, expected %s, %s or %s", name, scopeParameter, audienceParameter, trustSendTimeParameter)
		case p.trustSendTime != "" || (value != "true" && value != "false"):
			err = newArgumentError("%s must occur once, as true or false", name)
		default:
			p.trustSendTime = value
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func validateParameterCount(encoded string) error {
	if count := strings.Count(encoded, "&") + 1; count > maxParameterCount {
		return newArgumentError("parameter_count=%d, expected at most %d", count, maxParameterCount)
	}
	return nil
}

func isRequirementParameter(name string) bool {
	name = strings.TrimSuffix(name, hexSuffix)
	return name == scopeParameter || name == audienceParameter
}

// addRequirement refuses an empty value, which an unset variable in a proxy's configuration would produce.
func (p *checkParameters) addRequirement(name, value string) error {
	switch {
	case value == "":
		return newArgumentError("%s is empty: omit it to require none", name)
	case strings.HasSuffix(name, hexSuffix):
		return p.addHexRequirement(name, value)
	case name == scopeParameter:
		if len(p.scope) > 0 {
			p.scope = append(p.scope, ' ')
		}
		p.scope = append(p.scope, value...)
	case p.audience != "":
		return newArgumentError("%s is repeated, expected at most one", name)
	default:
		p.audience = value
	}
	return nil
}

func (p *checkParameters) addHexRequirement(name, value string) error {
	decoded, err := hex.DecodeString(value)
	if err != nil {
		return newArgumentError("%s: %v", name, err)
	}
	return p.addRequirement(strings.TrimSuffix(name, hexSuffix), string(decoded))
}

// readSendTime returns the caller's send time in Unix nanoseconds, or zero, which selects the barrier path.
func (p *checkParameters) readSendTime(request *http.Request) int64 {
	values := request.Header[sendTimeHeader]
	if p.trustSendTime != "true" || len(values) != 1 {
		return 0
	}
	return parseUnixSeconds(values[0])
}

// decodeParameter splits and unescapes one NAME=VALUE of a query or a form.
func (p *checkParameters) decodeParameter(parameter string) (name, value string, err error) {
	name, value, _ = strings.Cut(parameter, "=")
	name, nameErr := p.unescape(name)
	value, err = p.unescape(value)
	return name, value, cmp.Or(nameErr, err)
}

// unescape is url.QueryUnescape without its allocation, which the colon of a typical scope would cause.
func (p *checkParameters) unescape(text string) (string, error) {
	if strings.IndexByte(text, '%') < 0 && strings.IndexByte(text, '+') < 0 {
		return text, nil
	}
	start := len(p.unescaped)
	for index := 0; index < len(text); index++ {
		character := text[index]
		switch character {
		case '+':
			character = ' '
		case '%':
			digits := text[index+1 : min(index+3, len(text))]
			code, err := strconv.ParseUint(digits, 16, 8)
			if err != nil || len(digits) != 2 {
				return "", url.EscapeError("%" + digits)
			}
			character, index = byte(code), index+2
		}
		p.unescaped = append(p.unescaped, character)
	}
	return shareAsString(p.unescaped[start:]), nil
}
