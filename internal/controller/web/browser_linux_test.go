package web_test

import (
	"os/exec"
	"syscall"

	"github.com/chromedp/chromedp"
)

// Linux may share its cores out by session. A lab's nodes each have their own, and a browser
// in that of `go test` would divide one share with every search and model that is running.
func init() {
	platformOptions = append(platformOptions, chromedp.ModifyCmdFunc(func(cmd *exec.Cmd) {
		cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	}))
}
