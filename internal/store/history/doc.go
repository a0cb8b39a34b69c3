// Package history is a store's dealings with the places of cold history. It builds the volumes of the store's homes, makes
// each place hold each of those, reports what it has proven, and fetches the rows that requests need. None of that runs on a loop.
//
// Package replica decides when a period ends and names its volume, and package state adopts that. Names in brackets are rules of spec/cold.
package history
