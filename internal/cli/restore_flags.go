package cli

import (
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	restoreUsage = "(--prefix P | --start K --end K | --all) --to TIME"
	// maxRelativeDays keeps a number of days within the range of time.Duration.
	maxRelativeDays = 100_000
)

// restoreFlags describe a restore.
type restoreFlags struct {
	readFlags
	selectsAll        bool
	target            string
	changedBy         []string
	blockedPrincipals []string
}

func (f *restoreFlags) register(command *cobra.Command) {
	f.registerKeyRange(command)
	command.Flags().BoolVar(&f.selectsAll, "all", false, "every account")
	command.Flags().StringVar(&f.target, "to", "", "restore the state at this `time`, inclusive: RFC 3339 with an offset, or relative as in '10m ago'")
	command.Flags().StringArrayVar(&f.changedBy, "changed-by", nil, "restore only the accounts that this `principal` changed after that time (repeatable)")
	command.Flags().StringArrayVar(&f.blockedPrincipals, "block", nil, "refuse this `principal`'s writes in the range while the job is open, and give its account no access back (repeatable)")
	cobra.CheckErr(command.MarkFlagRequired("to"))
}

func (f *restoreFlags) buildRestore() (client.Restore, error) {
	if f.selectsAll == (f.keyRange != client.KeyRange{}) {
		return client.Restore{}, newUsageError("expected exactly one range: --prefix P, --start K and --end K, or --all")
	}
	target, err := parseTargetTime(f.target, time.Now())
	if err != nil {
		return client.Restore{}, err
	}
	// An empty flag value is a usage error, so a bound that is empty here was omitted on purpose.
	restore := client.Restore{
		Range: f.keyRange, AllowUnboundedRange: true, TargetTime: target, ChangedBy: strings.Join(f.changedBy, ","), BlockedPrincipals: f.blockedPrincipals,
	}
	_, err = registry.ValidateRestoreSpecification(restore.BuildSpecification())
	return restore, withExitCode(exitUsage, err)
}

func validateJobArgument(_ *cobra.Command, args []string) error {
	if len(args) == 0 {
		return nil
	}
	return withExitCode(exitUsage, registry.ValidateJobID(args[0]))
}

func parseTargetTime(text string, now time.Time) (time.Time, error) {
	return parseTimeFlag("to", text, now)
}

// parseTimeFlag accepts RFC 3339, also with a space between date and time, and durations such as "90s ago" or
// "2d12h ago". It never guesses a time zone.
func parseTimeFlag(flagName, text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	if amount, isRelative := strings.CutSuffix(text, "ago"); isRelative {
		age, isValid := parseAge(strings.ReplaceAll(amount, " ", ""))
		if !isValid {
			return time.Time{}, newUsageError("--%s=%q, expected a duration with the units d, h, m or s, as in '10m ago'", flagName, text)
		}
		return now.Add(-age).Round(0), nil
	}
	normalized := strings.ToUpper(text)
	if len(normalized) > len(time.DateOnly) && normalized[len(time.DateOnly)] == ' ' {
		normalized = strings.ReplaceAll(strings.Replace(normalized, " ", "T", 1), " ", "")
	}
	if target, err := time.Parse(time.RFC3339Nano, normalized); err == nil {
		return target, nil
	}
	for _, layout := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if local, err := time.Parse(layout, normalized); err == nil {
			clockTime := local.Format("2006-01-02T15:04:05.999999999")
			return time.Time{}, newUsageError("--%s=%q has no offset; add one, as in %sZ for UTC or %s+02:00", flagName, text, clockTime, clockTime)
		}
	}
	return time.Time{}, newUsageError("--%s=%q, expected RFC 3339 with an offset, as in 2027-01-07T14:30:00Z, or a relative time, as in '10m ago'", flagName, text)
}

// parseAge extends time.ParseDuration with a leading number of days, and rejects a negative duration.
func parseAge(text string) (age time.Duration, isValid bool) {
	if days, rest, hasDays := strings.Cut(text, "d"); hasDays {
		count, err := strconv.ParseUint(days, 10, 32)
		if err != nil || count > maxRelativeDays {
			return 0, false
		}
		if age, text = time.Duration(count)*24*time.Hour, rest; rest == "" {
			return age, true
		}
	}
	duration, err := time.ParseDuration(text)
	return age + duration, err == nil && duration >= 0 && age+duration >= 0
}
