package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	defaultRetain = 72 * time.Hour
	// backupPatience is how long `backup start` bears with a node that cannot use the archive.
	backupPatience = 5 * time.Second
)

func backupCommand(app cellgate.App) *cobra.Command {
	cmd := &cobra.Command{Use: "backup", Short: "Back the whole cluster up, continuously"}
	cmd.AddCommand(backupStartCommand(app), backupStatusCommand(), backupStopCommand())
	return cmd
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
empty, or hold this cluster's last archive, which is then continued.`,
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
		s, err := c.Status(ctx)
		if err != nil {
			return err
		}
		if s.Restoring() {
			return exitError{exitRefused, errors.New("refused: a restore is unfinished")}
		}
		if b := s.Backup; b != nil && b.Archive != "" && !flags.Changed("retain") {
			setting.Retain = time.Duration(b.RetainSeconds * float64(time.Second))
		}
		setting.Archive, err = chooseArchive(ctx, app, setting.URL, s.Backup)
		if err != nil {
			return err
		}
		began := time.Now()
		if _, err := c.Change(ctx, admin.Change{Request: failover.Request{Op: failover.OpBackup, By: whoAsks(), Backup: &setting}}); err != nil {
			return changeError(err)
		}
		if !noWait {
			if err := c.awaitCut(ctx, setting.Archive, began); err != nil {
				return err
			}
		}
		_, err = c.showBackup(ctx)
		return err
	})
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

// chooseArchive returns the id of the archive at url: the cluster's last, one that was
// never written to, or a new one. A cluster so never writes to another's.
func chooseArchive(ctx context.Context, app cellgate.App, url string, last *admin.Backup) (string, error) {
	a, err := archive.Open(ctx, url)
	switch {
	case errors.Is(err, archive.ErrMissing):
		a, err = archive.Create(ctx, url, app.Name)
	case err == nil && (last == nil || last.Archive != a.ID):
		var unused bool
		unused, err = a.Unused(ctx)
		if err == nil && !unused {
			err = exitError{exitRefused, fmt.Errorf("%s holds an archive that is not this cluster's last; a new archive needs a place of its own", url)}
		} else if err == nil {
			err = a.Relabel(ctx, app.Name)
		}
	}
	if err != nil {
		return "", err
	}
	return a.ID, nil
}

// awaitCut waits for a cut that was taken after began.
func (c *console) awaitCut(ctx context.Context, id string, began time.Time) error {
	var said string
	for wellAt, saidAt := began, began; ; {
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			return errors.New("no longer waiting; the backup goes on, see `backup status`")
		}
		s, err := c.Status(ctx)
		if err != nil {
			return err
		}
		b := s.Backup
		switch {
		case !s.FromLeader():
		case b == nil || b.Archive != id || !b.On:
			return errors.New("another operator has changed the backup")
		case b.Cut != 0 && b.AgeSeconds < time.Since(began).Seconds():
			return nil
		case len(b.Failures) == 0:
			wellAt = time.Now()
		case time.Since(wellAt) > backupPatience:
			return fmt.Errorf("%s\nthe backup is on, and will work once that is mended", s.BackupDelay())
		}
		if why := s.BackupDelay(); why != said && why != "" && time.Since(saidAt) > backupPatience {
			said, saidAt = why, time.Now()
			fmt.Fprintln(c.progress, "waiting:", why)
		}
	}
}

func backupStatusCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:     "status",
		Short:   "Show the newest cut that can be restored; exit with 1 if the backup is off or stale",
		Example: "  cellgate backup status --dir lab",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, c *console, _ []string) error {
		b, err := c.showBackup(ctx)
		switch {
		case err != nil:
			return err
		case !b.On:
			return errors.New("the cluster is not being backed up")
		case b.AgeSeconds >= admin.StaleBackup.Seconds():
			return errors.New("the backup is stale")
		}
		return nil
	})
}

func (c *console) showBackup(ctx context.Context) (*admin.Backup, error) {
	s, err := c.Status(ctx)
	if err != nil {
		return nil, err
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
		if b.Cut == 0 {
			fmt.Fprintln(w, "newest cut\tnone yet")
		} else {
			fmt.Fprintf(w, "newest cut\t%d, of %s, %.1f s old\n", b.Cut, b.Time.Format(timeLayout), b.AgeSeconds)
		}
		if why := s.BackupDelay(); why != "" {
			fmt.Fprintf(w, "waiting\t%s\n", why)
		}
		if b.ExpiryFailure != "" {
			fmt.Fprintf(w, "not expiring\t%s\n", b.ExpiryFailure)
		}
	})
}

func backupStopCommand() *cobra.Command {
	req := newChange(failover.OpBackup)
	req.Backup = new(failover.Backup)
	return changeCommand(&cobra.Command{
		Use:     "stop",
		Short:   "Stop the backup, and leave its archive as it is",
		Example: "  cellgate backup stop --dir lab",
		Args:    cobra.NoArgs,
	}, req, noArguments)
}
