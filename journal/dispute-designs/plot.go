//go:build ignore

package main

import (
	"fmt"
	"math"
	"os"
	"strings"
)

// A plot has one line for each design, over the count of liars, on two log scales.
type plot struct {
	file, title string
	lines       map[string][]point
}

type point struct {
	liars, value int
	lost         bool
}

func (p *plot) add(design string, at point) {
	if p.lines == nil {
		p.lines = map[string][]point{}
	}
	p.lines[design] = append(p.lines[design], at)
}

func (p *plot) save() error {
	const left, right, top, bottom = 80.0, 560.0, 40.0, 320.0
	low, high := math.Inf(1), 0.0
	for _, line := range p.lines {
		for _, at := range line {
			power := math.Log10(float64(max(at.value, 1)))
			low, high = min(low, math.Floor(power)), max(high, math.Ceil(power))
		}
	}
	x := func(liars int) float64 { return left + (right-left)*math.Log10(float64(liars))/math.Log10(20000) }
	y := func(value float64) float64 { return bottom - (bottom-top)*(math.Log10(max(value, 1))-low)/(high-low) }

	var svg strings.Builder
	put := func(format string, args ...any) { fmt.Fprintf(&svg, format+"\n", args...) }
	put(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 720 370" font-family="sans-serif" font-size="12">`)
	put(`<rect width="720" height="370" fill="white"/><text x="%.0f" y="22" font-size="15">%s</text>`, left, p.title)
	for power := low; power <= high; power++ {
		value := math.Pow(10, power)
		put(`<path d="M%.0f %.1fH%.0f" stroke="#ddd"/><text x="%.0f" y="%.1f" text-anchor="end">%.0f</text>`, left, y(value), right, left-8, y(value)+4, value)
	}
	for _, liars := range []int{1, 10, 200, 2000, 20000} {
		put(`<text x="%.1f" y="%.0f" text-anchor="middle">%d</text>`, x(liars), bottom+18, liars)
	}
	put(`<text x="%.0f" y="%.0f" text-anchor="middle">liars (a cross: the honest side lost)</text>`, (left+right)/2, bottom+38)
	for i, d := range designs {
		colour := []string{"#999999", "#e69f00", "#009e73", "#0072b2"}[i]
		var path []string
		for _, at := range p.lines[d.name] {
			px, py := x(at.liars), y(float64(at.value))
			if at.lost {
				put(`<path d="M%.1f %.1fl10 10m0 -10l-10 10" stroke="%s" stroke-width="2.5"/>`, px-5, py-5, colour)
			} else {
				path = append(path, fmt.Sprintf("%.1f,%.1f", px, py))
			}
		}
		put(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2.5"/>`, strings.Join(path, " "), colour)
		put(`<text x="%.0f" y="%d" fill="%s" font-weight="bold">%s</text>`, right+24, 60+20*i, colour, d.name)
	}
	put("</svg>")
	return os.WriteFile(p.file, []byte(svg.String()), 0o644)
}
