package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
)

// maxListedTagChanges bounds the text of a dry run. Its JSON has all.
const maxListedTagChanges = 100

// restoreFlags are those that are no backup.Options.
type restoreFlags struct{ tag, tagsFile, toTime string }

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --seed HOST:PORT --dir DIR",
		Short: "Load a backup, or an archive at some time, into a cluster, some slots or some hash tags",
		Long: "Check a backup, or with --to-time an archive, and then load it. Damaged or incomplete data is refused before anything changes. " +
			"The restored slots answer UNAVAILABLE from before the first deletion until all data is loaded. " +
			"With --tag or --tags-file, one transaction replaces the keys of each hash tag, and no command is refused.",
		Example: "  slotkv restore --seed db1:6379 --dir /backups/monday --tag player:42 --replace\n" +
			"  slotkv restore --seed db1:6379 --dir /archive --to-time 2027-01-09T14:02:59.500Z --tags-file players.txt --replace",
	}
	options, flags, f := addBackupFlags(cmd), cmd.Flags(), &restoreFlags{}
	addTransferFlags(cmd, options)
	flags.Lookup("dir").Usage = "directory of the backup or the archive, or s3://BUCKET/PREFIX"
	flags.StringVar(&f.toTime, "to-time", "", "`TIME` of the archive in --dir to restore, in RFC 3339, such as 2027-01-09T14:02:59.500Z")
	flags.BoolVar(&options.ReplacesKeys, "replace", false, "delete the keys of the restored slots or tags; without it, they must have none")
	flags.Var((*slotSetValue)(&options.Slots), "slots", "restore only these slots, for example 0-99,200")
	flags.StringVar(&f.tag, "tag", "", "restore only the keys with this hash tag, or with the tag of this key")
	flags.StringVar(&f.tagsFile, "tags-file", "", "restore only the hash tags in this `FILE`, which has one tag or key on each line; - is standard input")
	flags.Uint64Var(&options.ResumedID, "resume", 0, "`ID` from the error of a restore of tags; skips the tags that it or a later restore of tags has restored")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "check the data and show what would change")
	flags.BoolVar(&options.Reloads, "reload", false,
		"load the backup even if its previous restore has loaded all data but not reported success; deletes the writes since")
	flags.BoolVar(&options.AllowsInexactTime, "allow-inexact-time", false,
		"accept a --to-time at which wrong clocks have made the commit timestamps inexact, and a restore that cannot be undone")
	flags.BoolVar(&options.IsMarkerOptional, "without-marker", false, "restore even if --dir is read-only or full, so that pruning cannot see the restore")
	cmd.MarkFlagsMutuallyExclusive("slots", "tag", "tags-file")
	cmd.MarkFlagsMutuallyExclusive("reload", "tag", "tags-file")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if flags.Changed("to-time") {
			toTime, err := parseRestoreTime(f.toTime)
			if err != nil {
				return err
			}
			options.ToTime = &toTime
		}
		verb := "restored"
		if options.IsDryRun {
			verb = "would restore"
		}
		return runBackupAction(cmd, options, verb, func() (backup.Summary, error) { return f.runRestore(cmd, client, *options) })
	})
}

// parseRestoreTime also accepts the lower case and the space that RFC 3339 permits.
func parseRestoreTime(text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1))
	if err != nil {
		return parsed, fmt.Errorf("--to-time %q is no RFC 3339 time with a zone, such as 2027-01-09T14:02:59.500Z or 2027-01-09T15:02:59+01:00", text)
	}
	return parsed, nil
}

func (f *restoreFlags) runRestore(cmd *cobra.Command, client *admin.Client, options backup.Options) (backup.Summary, error) {
	switch {
	case cmd.Flags().Changed("resume") && options.ResumedID == 0:
		return backup.Summary{}, errors.New("--resume is 0, expected the ID from the error of a restore of tags")
	case cmd.Flags().Changed("tags-file"):
		tagKeys, lineNumbers, err := f.readTagsFile(cmd.InOrStdin())
		if err != nil {
			return backup.Summary{}, fmt.Errorf("--tags-file %s: %w", f.tagsFile, err)
		}
		options.TagLineNumbers = lineNumbers
		return backup.RestoreTags(cmd.Context(), client, tagKeys, options)
	case cmd.Flags().Changed("tag") && f.tag == "":
		return backup.Summary{}, errors.New("--tag is empty, expected a hash tag")
	case f.tag != "":
		return backup.RestoreTag(cmd.Context(), client, f.tag, options)
	case options.ResumedID != 0:
		return backup.Summary{}, errors.New("--resume needs --tags-file or --tag; repeat a restore of slots with --replace")
	}
	return backup.Restore(cmd.Context(), client, options)
}

func (f *restoreFlags) readTagsFile(standardInput io.Reader) ([][]byte, []int, error) {
	if f.tagsFile == "-" {
		return backup.ParseTagsFile(standardInput)
	}
	file, err := os.Open(f.tagsFile)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	return backup.ParseTagsFile(file)
}

func writeTagWarning(w io.Writer, description string, tags []string) {
	const maxListedCount = 10
	if len(tags) > maxListedCount {
		fmt.Fprintf(w, "warning:\t%s: %.100q and %d others, which --json lists\n", description, tags[:maxListedCount], len(tags)-maxListedCount)
	} else if len(tags) > 0 {
		fmt.Fprintf(w, "warning:\t%s: %.100q\n", description, tags)
	}
}

// writeRestoreDetails ends the summary of a restore.
func writeRestoreDetails(w io.Writer, summary backup.Summary) {
	writeTagWarning(w, "--dir has no keys of these hash tags", summary.EmptyTags)
	writeTagWarning(w, "these hash tags are skipped, because a later restore has written them", summary.SupersededTags)
	if summary.Refusal != "" {
		fmt.Fprintf(w, "would be refused:\t%s\n", summary.Refusal)
	}
	if !summary.UndoTime.IsZero() {
		fmt.Fprintf(w, "undo:\trepeat the command with --to-time %s --replace and no --resume\n", hlc.ConvertTime(summary.UndoTime))
	} else if summary.UndoWarning != "" {
		fmt.Fprintf(w, "warning:\t%s\n", summary.UndoWarning)
	}
	if !summary.IsDryRun {
		return
	}
	if summary.TagCount == 0 {
		fmt.Fprintf(w, "would delete:\t%d present keys\n", summary.PresentKeyCount)
	} else {
		fmt.Fprintf(w, "would change:\t%d of %d hash tags\n", len(summary.TagChanges), summary.TagCount)
	}
	for index, change := range summary.TagChanges[:min(len(summary.TagChanges), maxListedTagChanges)] {
		if index == 0 {
			fmt.Fprintln(w, "\nHASH TAG\tKEYS CREATED\tCHANGED\tDELETED")
		}
		if change.IsTooLarge {
			fmt.Fprintf(w, "%q\t-\t-\ttoo large to compare\n", change.Tag)
		} else {
			fmt.Fprintf(w, "%q\t%d\t%d\t%d\n", change.Tag, change.CreatedKeyCount, change.ChangedKeyCount, change.DeletedKeyCount)
		}
	}
	if omittedCount := len(summary.TagChanges) - maxListedTagChanges; omittedCount > 0 {
		fmt.Fprintf(w, "--json lists the other %d.\n", omittedCount)
	}
	fmt.Fprintln(w, "This was a dry run; nothing has changed.")
}
