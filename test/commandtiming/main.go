// Commandtiming times every command family on small and large values, against
// several Redis Cluster servers in turn, and prints a Markdown table:
//
//	go run ./test/commandtiming slotkv=127.0.0.1:7000 valkey=127.0.0.1:7100
//
// It writes and deletes keys with the hash tag {timing}. One connection sends
// pipelines, so a figure is the time per command of one slot, not a latency.
package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	filterFlag   = flag.String("filter", "", "regular expression that selects commands")
	durationFlag = flag.Duration("duration", 60*time.Millisecond, "minimum duration of one measurement")
	repeatsFlag  = flag.Int("repeats", 3, "measurements per command and server; the median is printed")
	smallFlag    = flag.Int("small", 16, "elements of a small collection")
	largeFlag    = flag.Int("large", 100_000, "elements of a large collection")
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "commandtiming:", err)
		os.Exit(1)
	}
}

func run(targets []string) error {
	filter, err := regexp.Compile(*filterFlag)
	if err != nil {
		return err
	}
	var clients []*client
	var names []string
	for _, target := range targets {
		name, address, hasName := strings.Cut(target, "=")
		if !hasName {
			return fmt.Errorf("argument %q is not NAME=HOST:PORT", target)
		}
		c, err := connect(address)
		if err != nil {
			return err
		}
		clients, names = append(clients, c), append(names, name)
	}
	if len(clients) < 2 {
		return fmt.Errorf("got %d NAME=HOST:PORT arguments, expected at least 2", len(clients))
	}
	fmt.Printf("| Commands | Elements | %s, µs | %s / %s |\n", strings.Join(names, ", µs | "), names[0], names[1])
	fmt.Println("| --- |" + strings.Repeat(" ---: |", len(names)+2))
	for _, family := range families {
		selected := slices.DeleteFunc(slices.Clone(family.workloads), func(workload string) bool { return !filter.MatchString(workload) })
		for _, size := range []int{*smallFlag, *largeFlag} {
			if err := timeFamily(clients, family, selected, size); err != nil {
				return err
			}
		}
	}
	return nil
}

func timeFamily(clients []*client, family family, workloads []string, size int) error {
	if len(workloads) == 0 {
		return nil
	}
	for _, c := range clients {
		if err := c.load(family, size); err != nil {
			return err
		}
	}
	for _, workload := range workloads {
		samples := make([][]float64, len(clients))
		for range *repeatsFlag {
			for index, c := range clients {
				micros, err := c.measure(workload, size)
				if err != nil {
					return fmt.Errorf("%s: %w", workload, err)
				}
				samples[index] = append(samples[index], micros)
			}
		}
		fmt.Printf("| `%s` | %d |", workload, size)
		for index := range samples {
			fmt.Printf(" %.1f |", findMedian(samples[index]))
		}
		fmt.Printf(" %.1f |\n", findMedian(samples[0])/findMedian(samples[1]))
	}
	for _, c := range clients {
		if err := c.deleteKeys(); err != nil {
			return err
		}
	}
	return nil
}

func findMedian(samples []float64) float64 {
	return slices.Sorted(slices.Values(samples))[len(samples)/2]
}
