package org.branchgraph.core.graph;

import java.util.Collection;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;

/** What an entity's or a link's props count toward their limits. */
public record PropsSize(long bytes, long count) {
  public static final PropsSize NONE = new PropsSize(0, 0);

  public static PropsSize of(Collection<Prop> props) {
    long bytes = 0;
    long count = 0;
    for (Prop prop : props) {
      if (prop.getValue().getKindCase() != Value.KindCase.KIND_NOT_SET) {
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
