package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import org.branchgraph.files.ImportOptions.Existing;
import org.junit.jupiter.api.Test;

/** A default name is shared by many tables, whether or not the user has typed it. */
class DefaultNamesTest extends RiverTables {
  @Test
  void passingTheDefaultNameLeavesLinksOfOtherTypes() throws IOException {
    canal("a", "link", "b", "0");
    canal("a", "gauged", "d", "0");
    options.table = "links";
    options.existing = Existing.REPLACE;
    load("source,target\na,c\n");
    assertThat(links()).containsExactly("a gauged d 0", "a link c 0");
    river("id,to\na,b\n");
    assertThat(links()).containsExactly("a gauged d 0", "a link b 0");
    options.linkTypeColumn = "kind";
    river("id,to,kind\na,c,link\n");
    assertThat(links()).containsExactly("a gauged d 0", "a link c 0");
  }

  @Test
  void replacingAllAsksAboutTheLastLinkOfAType() throws IOException {
    load("source,type,target\na,flows,b\na,diverts,d\n");
    options.existing = Existing.REPLACE_ALL;
    String corrected = "source,type,target\na,flows,b\n";
    options.removeLinks = MemoryGraph.listInDoubt(catchThrowable(() -> load(corrected)));
    load(corrected);
    assertThat(links()).containsExactly("a flows b 0");
  }

  @Test
  void aCorrectionUnderItsFirstNameAsksAboutTheOldLink() throws IOException {
    river("id,to\na,b\n");
    options.table = "rivers";
    assertInDoubt("id,to\na,c\n", "a link b 0");
    riverRemovingDoubts("id,to\na,c\n");
    assertThat(links()).containsExactly("a link c 0");
  }

  @Test
  void aTableOfLinksThatReplacesUnderItsFirstNameAsksOnce() throws IOException {
    load("source,target\na,b\n");
    options.table = "canals";
    options.existing = Existing.REPLACE;
    assertThatThrownBy(() -> load("source,target\na,c\n")).hasMessageContaining("table 'links'");
    options.keepLinksInDoubt = true;
    load("source,target\na,c\n");
    options.keepLinksInDoubt = false;
    load("source,target\na,d\n");
    assertThat(links()).containsExactly("a link b 0", "a link d 0");
  }

  private void load(String table) throws IOException {
    options.links = files(table);
    graph.load(options, Long.MAX_VALUE);
  }
}
