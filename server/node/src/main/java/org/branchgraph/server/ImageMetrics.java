package org.branchgraph.server;

import org.branchgraph.core.image.ImageCounts;
import org.branchgraph.core.image.Images;
import org.branchgraph.server.front.Metrics;

/** What the node holds of images, and what its own reads get from them. */
final class ImageMetrics {
  private ImageMetrics() {}

  static void register(Metrics metrics, Images images) {
    metrics.gauge("inherited_limit_bytes", "Most kept of inherited data", images::limitBytes);
    metrics.gauge("image_bytes", "Of that limit, set aside for images", images::heldBytes);
    register(metrics, "entities", images.counts().entities);
    register(metrics, "lists", images.counts().lists);
    metrics.total("image_checks", "Checks of edits that needed no read", images.counts()::checks);
  }

  private static void register(Metrics metrics, String what, ImageCounts.Kind counts) {
    String name = "image_" + what;
    metrics.total(name + "_served", "Inherited " + what + " read from images", counts::served);
    metrics.total(name + "_missed", "Inherited " + what + " read from shards", counts::missed);
    metrics.total(name + "_calls", "Calls for " + what + " to holders", counts::calls);
  }
}
