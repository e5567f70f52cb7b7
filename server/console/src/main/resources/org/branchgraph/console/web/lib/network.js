// Draws some entities in columns, so that links lead from left to right unless they close a cycle.
import { svg } from './dom.js';
import { BOX, ROW, arrowhead, box, fit } from './neighbourhood.js';

const GAP = 110;

/** Depth first against the links, so that what flows into an entity lies together beside it. */
function arrange(ids, links) {
  const incoming = Map.groupBy(links, (link) => link.target);
  const sources = new Set(links.map((link) => link.source));
  const places = new Map();
  const finished = [];
  let rows = 0;
  function visit(id) {
    if (places.has(id)) return;
    const place = { row: rows, depth: 0 };
    places.set(id, place);
    incoming.get(id)?.forEach((link) => visit(link.source));
    rows = Math.max(rows, place.row + 1);
    place.row = (place.row + rows - 1) / 2;
    finished.push(id);
  }
  [...ids.filter((id) => !sources.has(id)), ...ids].forEach(visit);
  for (const id of finished.toReversed()) {
    for (const { source } of incoming.get(id) ?? []) {
      const closesCycle = finished.indexOf(source) >= finished.indexOf(id);
      const place = places.get(source);
      if (!closesCycle) place.depth = Math.max(place.depth, places.get(id).depth + 1);
    }
  }
  return { places, rows };
}

export function drawNetwork(ids, allLinks, hrefOf) {
  const links = allLinks.filter((link) => ids.includes(link.source) && ids.includes(link.target));
  const { places, rows } = arrange(ids, links);
  const width = (1 + Math.max(...[...places.values()].map((place) => place.depth))) * (BOX.width + GAP);
  const centre = (id) => [width - (places.get(id).depth + 0.5) * (BOX.width + GAP), (places.get(id).row + 1) * ROW];

  /** Parallel links share one arrow. */
  function arrow(group) {
    const [[from, y1], [to, y2]] = [centre(group[0].source), centre(group[0].target)];
    const [x1, x2] = [from + BOX.width / 2, to - BOX.width / 2];
    const lift = x2 - x1 === GAP ? 0 : ROW;
    const types = [...new Set(group.map((link) => link.type))].join(', ');
    return svg(
      'g.incoming',
      svg('path.arrow', { d: `M${x1},${y1}C${x1 + GAP / 2},${y1 - lift} ${x2 - GAP / 2},${y2 - lift} ${x2},${y2}` }),
      arrowhead(x2, y2),
      svg('text.type', { x: x1 + 8, y: y1 - 9 - lift / 3 }, fit(types, GAP - 20, '11px')),
    );
  }

  const pairs = Map.groupBy(links, (link) => JSON.stringify([link.source, link.target]));
  return svg(
    'svg.network',
    { width, height: (rows + 1) * ROW },
    [...pairs.values()].map(arrow),
    svg('g.outgoing', ids.map((id) => box('neighbour', ...centre(id), id, hrefOf(id)))),
  );
}
