package org.branchgraph.core.graph;

import java.util.Collection;
import org.branchgraph.api.Prop;

/** What an entity's or a link's props count toward their limits. */
public record PropsSize(long bytes, long count) {
  public static final PropsSize NONE = new PropsSize(0, 0);

  public static PropsSize of(Collection<Prop> props) {
    long bytes = 0;
    long count = 0;
    for (Prop prop : props) {
      if (!Values.isMissing(prop.getValue())) {
        bytes += bytesOf(prop);
        count++;
      }
    }
    return new PropsSize(bytes, count);
  }

  static int bytesOf(Prop prop) {
    return prop.getSerializedSize();
  }
}
