// Draws an entity between those that link to it, on the left, and those it links to, on the right.
import { svg } from './dom.js';
import { escapeUnseen } from './format.js';

const WIDTH = 860;
export const BOX = { width: 176, height: 30 };
export const ROW = 38;
const SIDE_MAX = 12;
const LETTERS_MAX = 60;

const ruler = new OffscreenCanvas(1, 1).getContext('2d');

/** Cuts from the middle, since ids mostly differ at their ends. */
export function fit(text, width, font) {
  ruler.font = `${font} ${getComputedStyle(document.body).fontFamily}`;
  // The page's digits are all as wide as the zero.
  const fits = (shown) => ruler.measureText(shown.replace(/\d/g, '0')).width <= width;
  let shown = escapeUnseen(text);
  const letters = [...shown];
  for (let kept = Math.min(letters.length - 1, LETTERS_MAX); kept > 0 && !fits(shown); kept--) {
    const head = Math.floor(kept / 3);
    shown = [...letters.slice(0, head), '…', ...letters.slice(head - kept)].join('');
  }
  return shown;
}

export function box(style, x, y, label, target) {
  const rect = { x: x - BOX.width / 2, y: y - BOX.height / 2, ...BOX, rx: BOX.height / 2 };
  return svg(
    `${target ? 'a' : 'g'}.${style}`,
    target && { href: target },
    svg('title', escapeUnseen(label)),
    svg('rect', rect),
    svg('text', { x, y }, fit(label, BOX.width - 20, style === 'centre' ? 'bold 13px' : '13px')),
  );
}

function arrow([x1, y1], [x2, y2]) {
  const middle = (x1 + x2) / 2;
  return svg('path.arrow', { d: `M${x1},${y1}C${middle},${y1} ${middle},${y2} ${x2},${y2}` });
}

export const arrowhead = (x, y) => svg('path.head', { d: `M${x},${y}l-8,-4v8z` });

/** Parallel links share one neighbour and one arrow. */
function neighbours({ links, more }, end) {
  const all = [...Map.groupBy(links, (link) => link[end])].map(([id, group]) => ({
    id,
    types: [...new Set(group.map((link) => link.type))].join(', '),
  }));
  if (all.length <= SIDE_MAX && !more) return all;
  const shown = all.slice(0, SIDE_MAX - 1);
  const rest = all.length - shown.length;
  return [...shown, { summary: rest ? `${rest}${more ? '+' : ''} more` : 'more links' }];
}

export function drawNeighbourhood(id, incoming, outgoing, hrefOf) {
  const sides = [neighbours(incoming, 'source'), neighbours(outgoing, 'target')];
  const height = ROW * Math.max(4, ...sides.map((side) => side.length)) + 12;
  const [centreX, centreY] = [WIDTH / 2, height / 2];

  function side(members, direction) {
    const x = centreX + direction * (centreX - BOX.width / 2 - 2);
    const inner = x - (direction * BOX.width) / 2;
    const hub = [centreX + (direction * BOX.width) / 2, centreY];
    return members.map((member, i) => {
      const y = centreY + ROW * (i - (members.length - 1) / 2);
      return svg(
        direction < 0 ? 'g.incoming' : 'g.outgoing',
        arrow(hub, [inner, y]),
        direction < 0 ? arrowhead(...hub) : arrowhead(inner, y),
        member.summary
          ? box('rest', x, y, member.summary)
          : [
              svg('text.type', { x: inner - direction * 10, y: y > centreY ? y + 9 : y - 9 }, fit(member.types, 90, '11px')),
              box('neighbour', x, y, member.id, hrefOf(member.id)),
            ],
      );
    });
  }

  return svg(
    'svg.neighbourhood',
    { viewBox: `0 0 ${WIDTH} ${height}` },
    side(sides[0], -1),
    side(sides[1], 1),
    box('centre', centreX, centreY, id),
  );
}
