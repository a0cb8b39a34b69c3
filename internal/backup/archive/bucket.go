package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"strings"
)

// ErrMissing means that an object is not in the archive.
var ErrMissing = errors.New("missing")

// PlaceError is any error of a call to an archive's place, as opposed to one of the caller's own.
type PlaceError struct {
	error
	// Name is the object or the folder that the call was about, if any.
	Name string
}

func (e *PlaceError) Unwrap() error { return e.error }

// bucket holds objects, whose names have slashes as a file's path does.
type bucket interface {
	// put stores an object durably and as one step.
	put(ctx context.Context, name string, data []byte) error
	get(ctx context.Context, name string) ([]byte, error)
	// getSpan returns as much of a span as the object has.
	getSpan(ctx context.Context, name string, s span) ([]byte, error)
	// confirm fails unless data, which get has returned, is what is stored, and was not spoilt on its way.
	confirm(ctx context.Context, name string, data []byte) error
	// find returns ErrMissing unless an object is there.
	find(ctx context.Context, name string) error
	// list visits names in any order, until visit returns false.
	list(ctx context.Context, l listing, visit func(name string) bool) error
	remove(ctx context.Context, names []string) error
}

// listing asks for the names in a folder and beneath it.
type listing struct {
	// folder is empty or ends in a slash. Names up to after may be left out.
	folder, after string
	// shallow asks for a subfolder's name, with its slash, in place of what it holds.
	shallow bool
}

// Resolve checks an archive's URL, and writes into it the S3 endpoint and region that
// the environment gives, so that every machine takes it to mean the same place.
func Resolve(location string) (string, error) {
	u, err := url.Parse(location)
	switch {
	case err != nil || u.User != nil: // Not quoted, as it may hold a secret.
		return "", errors.New("an archive is file:///FOLDER or s3://BUCKET/PREFIX, with no user or password")
	case u.Fragment != "":
		return "", fmt.Errorf("%s: write # as %%23", location)
	case u.Scheme == "file" && u.Host == "" && path.IsAbs(u.Path) && u.RawQuery == "":
		return (&url.URL{Scheme: "file", Path: path.Clean(u.Path)}).String(), nil
	case u.Scheme != "s3" || u.Host == "":
		return "", fmt.Errorf("%q is neither file:///FOLDER, with three slashes, nor s3://BUCKET/PREFIX", location)
	}
	given, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return "", fmt.Errorf("the archive's options: %w", err)
	}
	for option := range given {
		if option != "endpoint" && option != "region" {
			return "", fmt.Errorf("an S3 archive has the options endpoint and region, and not %q", option)
		}
	}
	endpoint := cmp.Or(given.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	e, err := url.Parse(endpoint)
	if err != nil || e.Scheme != "http" && e.Scheme != "https" || e.Host == "" || e.User != nil || strings.Trim(e.Path, "/") != "" {
		return "", errors.New("an S3 endpoint is https://HOST:PORT or http://HOST:PORT")
	}
	region := cmp.Or(given.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1")
	u.Path = strings.TrimRight(u.Path, "/")
	u.RawQuery = "endpoint=" + e.Scheme + "://" + e.Host + "&region=" + url.QueryEscape(region)
	return u.String(), nil
}

func openBucket(location string) (bucket, error) { return openMarked(location, labelName) }

// openMarked takes the name of a folder's marker.
func openMarked(location, marker string) (bucket, error) {
	location, err := Resolve(location)
	if err != nil {
		return nil, err
	}
	u, _ := url.Parse(location) // Resolve has made it.
	if u.Scheme == "file" {
		return folder{u.Path, marker}, nil
	}
	b, err := openS3(u)
	if err != nil {
		return nil, &PlaceError{error: err}
	}
	return b, nil
}
