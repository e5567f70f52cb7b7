package org.branchgraph.server.front;

import com.google.common.base.CharMatcher;
import com.sun.management.OperatingSystemMXBean;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** What the process costs its machine, under Prometheus's customary names. */
final class ProcessMetrics {
  private ProcessMetrics() {}

  static void register(PrometheusRegistry registry) {
    CounterWithCallback.builder()
        .name("process_cpu_seconds")
        .help("Processor time used")
        .callback(out -> out.call(cpuSeconds()))
        .register(registry);
    CounterWithCallback.builder()
        .name("process_disk_written_bytes")
        .help("Written to disk")
        .callback(out -> out.call(kernelFigure("io", "write_bytes:")))
        .register(registry);
    GaugeWithCallback.builder()
        .name("process_resident_memory_bytes")
        .help("Resident memory")
        .callback(out -> out.call(kernelFigure("status", "VmRSS:") * 1024))
        .register(registry);
  }

  private static double cpuSeconds() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
        / 1e9;
  }

  /** Not a number on a kernel that does not keep the figure. */
  private static double kernelFigure(String file, String label) {
    try {
      return Files.readAllLines(Path.of("/proc/self", file)).stream()
          .filter(line -> line.startsWith(label))
          .map(line -> Double.valueOf(CharMatcher.inRange('0', '9').retainFrom(line)))
          .findFirst()
          .orElse(Double.NaN);
    } catch (IOException e) {
      return Double.NaN;
    }
  }
}
