package command

import (
	"cmp"
	"io"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
)

// The cluster's advice quotes commands, as in `cellgate recover`. It cannot know the name of the
// operator's program, or how the operator names the cluster.

var (
	quotedCommand = regexp.MustCompile("`cellgate [^`\n]+`")
	plainWord     = regexp.MustCompile(`^[\w./-]+$`)
)

// pasteable completes the commands that a text quotes, so that they run on the cluster that cmd was given.
func pasteable(cmd *cobra.Command, text string) string {
	return quotedCommand.ReplaceAllStringFunc(text, func(quoted string) string {
		args := strings.TrimPrefix(strings.Trim(quoted, "`"), "cellgate ")
		advised, _, err := cmd.Root().Find(strings.Fields(args))
		if err != nil {
			return quoted
		}
		// The folder that init writes holds the configuration.
		dir, file := cmp.Or(flagValue(cmd, "dir"), flagValue(cmd, "out")), flagValue(cmd, "config")
		switch {
		case strings.Contains(args, "--dir ") || strings.Contains(args, "--config "):
		case dir != "" && advised.Flag("dir") != nil:
			args += " --dir " + shellWord(dir)
		case file != "" && advised.Flag("config") != nil:
			args += " --config " + shellWord(file)
		}
		return "`" + cmd.Root().Name() + " " + args + "`"
	})
}

func flagValue(cmd *cobra.Command, name string) string {
	if f := cmd.Flag(name); f != nil {
		return f.Value.String()
	}
	return ""
}

func shellWord(s string) string {
	if plainWord.MatchString(s) {
		return s
	}
	return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
}

// adviceWriter makes what it passes on pasteable. A quoted command must come in one Write.
type adviceWriter struct {
	cmd *cobra.Command
	to  io.Writer
}

func (w adviceWriter) Write(text []byte) (int, error) {
	if _, err := io.WriteString(w.to, pasteable(w.cmd, string(text))); err != nil {
		return 0, err
	}
	return len(text), nil
}
