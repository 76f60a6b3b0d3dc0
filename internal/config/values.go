package config

import (
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/base/dial"
)

// Duration is a time.Duration that is written as a string with a unit, such as "750ms" or "336h".
// It is a struct so that a TOML integer, whose unit would be ambiguous, is rejected.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < 0 {
		return fmt.Errorf(`duration=%q, expected a non-negative number with a unit, such as "750ms" or "24h"`, text)
	}
	d.Duration = parsed
	return nil
}

// ByteSize is a number of bytes that is written with a binary unit, such as "512MiB".
type ByteSize int64

// The units of a ByteSize.
const (
	KiB ByteSize = 1 << (10 * (iota + 1))
	MiB
	GiB
	TiB
)

var byteUnits = []struct {
	suffix string
	size   ByteSize
}{{"TiB", TiB}, {"GiB", GiB}, {"MiB", MiB}, {"KiB", KiB}, {"B", 1}, {"", 1}}

// String uses the largest unit that represents the size exactly.
func (s ByteSize) String() string {
	for _, unit := range byteUnits {
		if s >= unit.size && s%unit.size == 0 {
			return strconv.FormatInt(int64(s/unit.size), 10) + unit.suffix
		}
	}
	return strconv.FormatInt(int64(s), 10) + "B"
}

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	for _, unit := range byteUnits {
		digits, found := strings.CutSuffix(string(text), unit.suffix)
		count, err := strconv.ParseInt(strings.TrimSpace(digits), 10, 64)
		if found && err == nil && count >= 0 && count <= math.MaxInt64/int64(unit.size) {
			*s = ByteSize(count) * unit.size
			return nil
		}
	}
	return fmt.Errorf(`size=%q, expected a whole number of B, KiB, MiB, GiB or TiB, such as "512MiB"`, text)
}

// ValidateListenAddress checks a HOST:PORT to listen on. The host may be empty.
func ValidateListenAddress(key, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s=%q, expected HOST:PORT", key, address)
	}
	if host != "" && !dial.IsValidHost(host) {
		return fmt.Errorf("%s=%q has host=%q, expected one DNS name or IP address", key, address, host)
	}
	return nil
}

// ValidateDialAddress checks a HOST:PORT that other processes connect to.
func ValidateDialAddress(key, address string) error {
	if err := ValidateListenAddress(key, address); err != nil {
		return err
	}
	if host, port, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() || port == "0" {
		return fmt.Errorf("%s=%q, expected a host and port that other processes can connect to", key, address)
	}
	return nil
}

func requireValue(key, value string) error {
	if value == "" {
		return fmt.Errorf("%s is required", key)
	}
	return nil
}
