package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	defaultRetain = 72 * time.Hour
	// backupPatience is how long `backup start` bears with a node that cannot use the archive.
	backupPatience = 5 * time.Second
	// settleTime lets the nodes hear that they are to leave a place.
	settleTime = 2 * time.Second
	// lastCutPatience is how long `backup stop` waits for each cut on the way to one with the latest writes.
	lastCutPatience = 10 * time.Second
)

func backupCommand(app cellgate.App) *cobra.Command {
	return commandGroup("backup", "Back the whole cluster up, continuously", backupStartCommand(app), backupStatusCommand(), backupStopCommand(), backupUnpinCommand())
}

func backupStartCommand(app cellgate.App) *cobra.Command {
	var noWait bool
	setting := failover.Backup{On: true}
	cmd := &cobra.Command{
		Use:   "start --to URL",
		Short: "Start the backup, and wait for its first cut",
		Long: `Start the backup, and wait for its first cut.

The place is file:///FOLDER, which every store and controller member must share, or
s3://BUCKET/PREFIX, for which each of them needs keys in its environment. It must be
empty, or hold this cluster's last archive or the one just before or after it,
which is then continued.
If the nodes cannot use a new place, the last setting is put back.`,
		Example: `  cellgate backup start --to file:///srv/backup --dir lab
  cellgate backup start --to 's3://ledger/eu?endpoint=https://s3.example.com' --retain 168h --config cluster.yaml`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&setting.URL, "to", "", "the archive's `URL`")
	flags.DurationVar(&setting.Retain, "retain", defaultRetain, "how far back a restore can go")
	flags.BoolVar(&noWait, "no-wait", false, "return once the setting is recorded")
	return operatorCommand(cmd, func(ctx context.Context, c *console, _ []string) (err error) {
		setting.URL, err = archiveURL("--to", setting.URL)
		if err != nil {
			return err
		}
		if setting.Retain < failover.MinRetain {
			return Usage(fmt.Errorf("--retain is at least %v", failover.MinRetain))
		}
		s, err := c.LeaderStatus(ctx)
		if err != nil {
			return err
		}
		if s.Restoring() {
			return exitError{exitRefused, errors.New("refused: a restore is unfinished")}
		}
		if b := s.Backup; b != nil && b.Archive != "" && !flags.Changed("retain") {
			setting.Retain = retention(b)
		}
		a, err := chooseArchive(ctx, app, c.regions, setting.URL, s.Backup)
		if err != nil {
			return err
		}
		if s.Backup != nil && !flags.Changed("retain") {
			if err := mayKeepRetention(ctx, a, s.Backup); err != nil {
				return err
			}
		}
		setting.Archive = a.ID
		if err := c.startBackup(ctx, a, setting, s.Backup, noWait); err != nil {
			return err
		}
		if last := s.Backup; last != nil && last.On && last.URL != a.URL {
			c.markEnded(ctx, last)
		}
		if last := s.Backup; last != nil && last.On && a.Follows == last.Archive {
			fmt.Fprintf(c.progress, "this is another archive, and that at %s has ended; to go back to it, run `backup start` with its URL and its --retain\n", last.URL)
		}
		_, err = c.showBackup(ctx)
		return err
	})
}

// mayKeepRetention fails if the last setting's retention is that of another archive or of a copy, and could delete this one's history.
func mayKeepRetention(ctx context.Context, a *archive.Archive, last *admin.Backup) error {
	recorded, err := a.LastRetention(ctx)
	if err == nil && last.Archive != a.ID && (a.Follows != last.Archive || recorded != 0) {
		return exitError{exitRefused, errors.New("refused: to go back to another archive, give --retain; its older cuts are then deleted")}
	}
	if err == nil && recorded.Round(time.Second) > retention(last).Round(time.Second) {
		return exitError{exitRefused, fmt.Errorf("refused: this place was to keep %v, and the last setting keeps %v; give --retain, and older cuts are then deleted", recorded, retention(last))}
	}
	return err
}

func archiveURL(flag, given string) (string, error) {
	if given == "" {
		return "", Usage(fmt.Errorf("name the archive with %s file:///FOLDER or %[1]s s3://BUCKET/PREFIX", flag))
	}
	url, err := archive.Resolve(given)
	if err != nil {
		return "", Usage(err)
	}
	return url, nil
}

// chooseArchive returns the archive at url: the cluster's last, one just before or after it, or a new one. A cluster so never writes to another's.
func chooseArchive(ctx context.Context, app cellgate.App, regions cell.Regions, url string, last *admin.Backup) (*archive.Archive, error) {
	a, err := archive.Open(ctx, url)
	switch missing := errors.Is(err, archive.ErrMissing); {
	case missing && last != nil && last.On && last.URL == url:
		return nil, exitError{exitRefused, fmt.Errorf("%w\nthe backup's archive should be there: mount it, or run `backup stop --force` first to begin a new one", err)}
	case missing && last != nil:
		return archive.CreateAfter(ctx, url, app.Name, regions, last.Archive)
	case missing:
		return archive.CreateAfter(ctx, url, app.Name, regions, "")
	case err != nil || last != nil && (last.Archive == a.ID || last.Archive == a.Follows):
		return a, err
	}
	refusal := fmt.Errorf("%s holds an archive that is not this cluster's last, nor known to be the one before or after; a new archive needs a place of its own", url)
	if last == nil {
		return nil, exitError{exitRefused, refusal}
	}
	next, err := archive.Open(ctx, last.URL)
	if err != nil || next.ID != last.Archive || next.Follows != a.ID {
		return nil, exitError{exitRefused, errors.Join(refusal, err)}
	}
	return a, nil
}

func (c *console) setBackup(ctx context.Context, setting failover.Backup) error {
	_, err := c.Change(ctx, admin.Change{Request: failover.Request{Op: failover.OpBackup, By: whoAsks(), Backup: &setting}})
	return err
}

// markEnded tells an archive that the cluster has left it. Members that are put back with their memory would let its cuts expire.
func (c *console) markEnded(ctx context.Context, last *admin.Backup) {
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	a, err := archive.OpenOwn(ctx, last.URL, last.Archive)
	if err == nil {
		err = a.MarkEnded(ctx, last.Since)
	}
	if err != nil {
		fmt.Fprintln(c.progress, "the last archive could not be marked as ended, so resume no member from an earlier image of its memory:", err)
	}
}

func retention(b *admin.Backup) time.Duration {
	return time.Duration(b.RetainSeconds * float64(time.Second))
}

// startBackup records a setting, and waits for its first cut. A place that does not work
// must not cost the cluster its last archive, which only the last setting lets it continue.
func (c *console) startBackup(ctx context.Context, a *archive.Archive, setting failover.Backup, last *admin.Backup, noWait bool) error {
	abandon := func() error {
		if last != nil && a.Follows != last.Archive { // This command did not make it.
			return nil
		}
		return a.Abandon(ctx)
	}
	began := time.Now()
	if err := c.setBackup(ctx, setting); err != nil {
		err = changeError(err)
		if _, unchanged := errors.AsType[exitError](err); unchanged {
			return errors.Join(err, abandon())
		}
		return err
	}
	if noWait {
		return nil
	}
	err := c.awaitCut(ctx, setting, began)
	if !errors.Is(err, errUnusable) {
		return err
	}
	if last == nil || last.Archive == a.ID && last.URL == a.URL && setting.Retain >= retention(last) {
		return fmt.Errorf("%w\nthe backup is on, and will work once that is mended", err)
	}
	// It keeps its own time. As a new setting it would overrule a longer retention that only the archive remembers.
	former := failover.Backup{On: last.On, Archive: last.Archive, URL: last.URL, Retain: retention(last), Since: last.Since}
	if undoing := c.setBackup(ctx, former); undoing != nil {
		return fmt.Errorf("%w\nthe last setting, with %s, could not be put back: %w", err, last.URL, undoing)
	}
	clock.Sleep(ctx, settleTime)
	return errors.Join(fmt.Errorf("%w\nthe last setting, with %s, is back", err, last.URL), abandon())
}

var errUnusable = errors.New("the place does not work")

// awaitCut waits for a cut that holds the writes so far, in an archive that the keeper has read and found sound.
func (c *console) awaitCut(ctx context.Context, setting failover.Backup, began time.Time) error {
	var said string
	var watch admin.CutWatch
	for wellAt, saidAt := began, began; ; {
		// Each status costs every member some work, and a large cluster's first cut takes minutes.
		if !clock.Sleep(ctx, min(max(time.Since(began)/20, 200*time.Millisecond), time.Second)) {
			return errors.New("no longer waiting; the backup goes on, see `backup status`")
		}
		s, err := c.Status(ctx)
		if err != nil {
			return err
		}
		b := s.Backup
		switch {
		case !s.FromLeader():
		case b == nil || b.Archive != setting.Archive || b.URL != setting.URL || !b.On:
			return errors.New("another operator has changed the backup")
		case watch.Holds(b) && b.Audited && len(b.Failures) == 0: // Standbys may be uploading for a store that lacks the place.
			return nil
		case len(b.Failures) == 0:
			wellAt = time.Now()
		case time.Since(wellAt) > backupPatience:
			return fmt.Errorf("%w: %s", errUnusable, s.BackupDelay())
		}
		if why := s.BackupDelay(); why != said && why != "" && time.Since(saidAt) > backupPatience {
			said, saidAt = why, time.Now()
			fmt.Fprintln(c.progress, "waiting:", why)
		}
	}
}

func backupStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Show the newest cut that can be restored; exit with 1 if the backup is off, stale, damaged or incomplete",
		Example: "  cellgate backup status --dir lab",
		Args:    cobra.NoArgs,
	}
	accepted := cmd.Flags().IntSlice("accept-loss", nil, "pass though the backup lacks cold history of these `cells`, which is lost for good")
	return operatorCommand(cmd, func(ctx context.Context, c *console, _ []string) error {
		b, err := c.showBackup(ctx)
		switch {
		case err != nil:
			return err
		case !b.On:
			return errors.New("the cluster is not being backed up")
		case b.Stale():
			return errors.New("the backup is stale")
		case b.Cut == 0:
			return errors.New("the backup has no cut yet")
		case b.Kept.Unreadable != "":
			return errors.New("part of the archive cannot be read, and any cut may need it")
		case b.Damaged():
			return errors.New("the newest cut can be restored, but some earlier ones within the retention may not")
		case slices.ContainsFunc(b.Stubbed, func(id int) bool { return !slices.Contains(*accepted, id) }):
			return fmt.Errorf("the backup lacks some cold history: put that back in a place, or if it is lost for good, add --accept-loss %s", commaList(b.Stubbed))
		}
		return nil
	})
}

func (c *console) showBackup(ctx context.Context) (*admin.Backup, error) {
	s, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	if s.Backup == nil && !s.FromLeader() {
		return nil, errors.New("the controller has no leader within reach, so it cannot tell whether the cluster is being backed up; no cut is taken meanwhile")
	}
	if s.Backup == nil {
		s.Backup = &admin.Backup{Behind: []int{}, Failures: []string{}}
	}
	b := s.Backup
	return b, c.show(b, func(w io.Writer) {
		if !b.On {
			fmt.Fprintf(w, "backup\toff%s\n", note(b.URL != "", "last to "+b.URL))
			return
		}
		fmt.Fprintf(w, "backup\ton, to %s\nretained\t%v\n", b.URL, time.Duration(b.RetainSeconds)*time.Second)
		if b.Keeper != "" {
			fmt.Fprintf(w, "keeper\t%s\n", b.Keeper)
		}
		if b.Cut == 0 {
			fmt.Fprintln(w, "newest cut\tnone yet")
		} else {
			fmt.Fprintf(w, "newest cut\t%d, of %s, %.1f s old\n", b.Cut, b.Time.Format(timeLayout), b.AgeSeconds)
		}
		if p := b.Partial; p != nil {
			fmt.Fprintf(w, "partial cut\t%d, of %s, without the last writes of the cells %v%s\n", p.Cut, p.Time.Format(timeLayout), p.Lost, noteAbsent(p.Absent))
		}
		if why := s.BackupDelay(); why != "" {
			fmt.Fprintf(w, "waiting\t%s\n", why)
		}
		if len(b.Stubbed) > 0 {
			fmt.Fprintf(w, "lacking\tcold history of the cells %v, which no place has; the cut has only its keys\n", b.Stubbed)
		}
		if b.Undigested > 0 {
			fmt.Fprintf(w, "unchecked\tthe history of %d cells, whose snapshots an earlier release took; they get new ones once the upgrade is finalized\n", b.Undigested)
		}
		printKept(w, &b.Kept)
		if b.Damage != "" {
			fmt.Fprintf(w, "damage\tfound at %s, and earlier cuts may need it: %s\n", b.DamagedAt.Format(timeLayout), b.Damage)
		}
		if len(b.Pins) > 0 {
			fmt.Fprintf(w, "pinned\thistory that restores have borrowed, until `backup unpin`: %s\n", strings.Join(b.Pins, ", "))
		}
		if b.ExpiryFailure != "" {
			fmt.Fprintf(w, "not expiring\t%s\n", b.ExpiryFailure)
		}
	})
}

func printKept(w io.Writer, k *admin.KeptCuts) {
	switch {
	case k.CheckedAt.IsZero():
		fmt.Fprintln(w, "kept cuts\tnot all read yet")
	case k.Cuts == 0:
		fmt.Fprintf(w, "kept cuts\tnone was within the retention at %s\n", k.CheckedAt.Format(timeLayout))
	default:
		fmt.Fprintf(w, "kept cuts\t%d of the %d from %s to %s could be restored at %s\n", k.Cuts-k.Lost, k.Cuts, k.From.Format(timeLayout), k.To.Format(timeLayout), k.CheckedAt.Format(timeLayout))
	}
	if loss := k.Loss(); loss != "" {
		fmt.Fprintf(w, "lost\t%s\n", loss)
	}
	if k.Failure != "" {
		fmt.Fprintf(w, "not checking\t%s\n", k.Failure)
	}
}

func backupStopCommand() *cobra.Command {
	req := newChange(failover.OpBackup)
	req.Backup = new(failover.Backup)
	var force bool
	cmd := &cobra.Command{
		Use:   "stop",
		Short: "Stop the backup after one more cut, and keep all its cuts",
		Long: `Stop the backup once it holds every write so far, and keep all its cuts.

If no such cut comes, the command fails and the backup stays on.`,
		Example: "  cellgate backup stop --dir lab",
		Args:    cobra.NoArgs,
	}
	addChangeFlags(cmd, req)
	cmd.Flags().BoolVar(&force, "force", false, "stop even if no last cut comes, which leaves some writes in no backup")
	return operatorCommand(cmd, func(ctx context.Context, c *console, _ []string) error {
		req.By = cmp.Or(req.By, whoAsks())
		var lacking error
		if !req.DryRun {
			lacking = c.awaitLastCut(ctx)
		}
		if lacking != nil && !errors.Is(lacking, errNoLastCut) {
			return lacking
		}
		if lacking != nil && !force {
			return fmt.Errorf("%w\nthe backup is still on; run the command again once that is mended, or add --force to stop without those writes", lacking)
		}
		before, err := c.Status(ctx)
		if err != nil {
			return err
		}
		outcome, err := c.Change(ctx, *req)
		if err != nil {
			return changeError(err)
		}
		if last := before.Backup; last != nil && !req.DryRun {
			c.markEnded(ctx, last)
		}
		if lacking != nil {
			outcome.Warnings = append(outcome.Warnings, lacking.Error())
		}
		return c.show(outcome, func(w io.Writer) { printOutcome(w, outcome, false) })
	})
}

var errNoLastCut = errors.New("no last cut was taken, so the archive may lack the latest writes")

// awaitLastCut waits until the backup, if it is on, holds the writes so far.
func (c *console) awaitLastCut(ctx context.Context) error {
	var watch admin.CutWatch
	var cut uint64
	began := time.Now()
	for cutAt := began; ; clock.Sleep(ctx, 200*time.Millisecond) {
		s, err := c.Status(ctx)
		if err != nil {
			return err
		}
		why := "the controller has no leader within reach"
		if b := s.Backup; s.FromLeader() {
			if b == nil || !b.On || watch.Holds(b) {
				return nil
			}
			if b.Cut != cut {
				cut, cutAt = b.Cut, time.Now()
			}
			why = cmp.Or(s.BackupDelay(), "cuts come too slowly")
		}
		if time.Since(cutAt) >= lastCutPatience || time.Since(began) >= admin.StaleBackup {
			return fmt.Errorf("%w: %s", errNoLastCut, why)
		}
	}
}
