package stage

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

// These come from Linux's /proc, and are missing on other systems.
const (
	MachineMetric   = "quayside_machine_info"                // by id
	ProcessorMetric = "quayside_machine_cpu_seconds_total"   // by mode
	NetworkMetric   = "quayside_machine_network_bytes_total" // by device, and direction: in or out
	DiskMetric      = "quayside_disk_bytes_total"            // by direction: read or written
)

// The modes of a machine's processors.
const (
	Computing = "computing"
	Kernel    = "kernel"
	DiskWait  = "disk_wait"
	Withheld  = "withheld"
	Idle      = "idle"
)

var (
	machine   = prometheus.NewDesc(MachineMetric, "Always 1. Nodes with the same id share a machine.", []string{"id"}, nil)
	processor = prometheus.NewDesc(ProcessorMetric, "Time of all the machine's cores. Withheld is what a virtual machine's host took.", []string{"mode"}, nil)
	network   = prometheus.NewDesc(NetworkMetric, "Bytes through each of the machine's network devices.", []string{"device", "direction"}, nil)
	storage   = prometheus.NewDesc(DiskMetric, "Bytes that this process has had read from and written to disks.", []string{"direction"}, nil)
)

// machineID takes the host's name too, since machines that start from one snapshot share the id of their boot.
var machineID = sync.OnceValue(func() string {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // either will do alone
	host, _ := os.Hostname()
	sum := sha256.Sum256(append(boot, host...))
	return hex.EncodeToString(sum[:6])
})

// collectMachine leaves out what it cannot read, since an error would cost the scrape all of the node's metrics.
func collectMachine(metrics chan<- prometheus.Metric, procDir string) {
	count := func(what *prometheus.Desc, value float64, labels ...string) {
		if metric, err := prometheus.NewConstMetric(what, prometheus.CounterValue, value, labels...); err == nil {
			metrics <- metric
		}
	}
	proc, err := procfs.NewFS(procDir)
	if err != nil {
		return
	}
	metrics <- prometheus.MustNewConstMetric(machine, prometheus.GaugeValue, 1, machineID())
	if stat, err := proc.Stat(); err == nil {
		all := stat.CPUTotal
		count(processor, all.User+all.Nice, Computing)
		count(processor, all.System+all.IRQ+all.SoftIRQ, Kernel)
		count(processor, all.Iowait, DiskWait)
		count(processor, all.Steal, Withheld)
		count(processor, all.Idle, Idle)
	}
	devices, _ := proc.NetDev()
	for name, device := range devices {
		if device.RxBytes+device.TxBytes > 0 {
			count(network, float64(device.RxBytes), name, "in")
			count(network, float64(device.TxBytes), name, "out")
		}
	}
	if self, err := proc.Self(); err == nil {
		if io, err := self.IO(); err == nil {
			count(storage, float64(io.ReadBytes), "read")
			count(storage, float64(io.WriteBytes), "written")
		}
	}
}
