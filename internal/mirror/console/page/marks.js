// What the painter adds for trouble. A link that is unvouched or not in use is an arc with a ring at each end. A straight line
// would run through every switch that happens to lie between the ends, which would then look cut too.

/** These are the style sheet's colours, which a worker cannot read. Each kind bends by its own amount, to hide no other. */
const ground = "#090e16";
const looks = {
  held: { colour: "#b79cff", dashes: [], bend: 0.7, ring: 9.5 },
  cut: { colour: "#ff5a5f", dashes: [], bend: 1, ring: 7 },
  quarantined: { colour: "#ffb53d", dashes: [7, 4], bend: 1.3, ring: 9.5 },
  unvouched: { colour: "#ff8fe0", dashes: [3, 3], bend: 0.45, ring: 5 },
};
/** How far an arc's middle may stand off the straight line, as a share of its length, best first. */
const bends = [0.08, -0.08, 0.13, -0.13, 0.19, -0.19, 0.26, -0.26];
/** An arc tries to stay this many pixels from other switches, while that takes no more than maxChecks. */
const clearance = 14, maxChecks = 200_000;
/** More marks than this are drawn thinner, so that a storm leaves the map readable. */
const few = 150;
/** More rings than this would run together, so the ends are marked only once the map is zoomed in. */
const maxRings = 600;

/** @typedef {Record<keyof typeof looks, {a: number, b: number}[]>} Kinds */

export class Marks {
  /**
   * @param {OffscreenCanvasRenderingContext2D} context
   * @param {Float64Array} x @param {Float64Array} y @param {number[]} visible @param {number} ratio
   */
  constructor(context, x, y, visible, ratio) {
    this.context = context;
    this.x = x;
    this.y = y;
    this.visible = visible;
    this.ratio = ratio;
    this.inView = new Set(visible);
    /** Marks shrink where switches crowd. */
    this.size = ratio * Math.min(1, Math.max(0.4, 12 / Math.sqrt(visible.length + 1)));
  }

  /** @param {Kinds} kinds */
  links(kinds) {
    const { context, x, y, ratio } = this;
    for (const [{ colour, dashes, bend }, links] of styled(kinds)) {
      const careful = links.length * this.visible.length <= maxChecks;
      const near = links.filter(({ a, b }) => this.inView.has(a) || this.inView.has(b)).length;
      const weight = Math.max(0.3, Math.min(1, Math.sqrt(few / (near + 1))));
      context.setLineDash(dashes.map((length) => length * ratio));
      for (const { a, b } of links) {
        const share = careful ? this.#clearest(a, b, bends.map((share) => share * bend)) : bends[0] * bend;
        // A link that only passes through the view is fainter than one that ends in it.
        const ends = this.inView.has(a) || this.inView.has(b);
        Object.assign(context, { strokeStyle: colour, lineWidth: (ends ? 2.2 * weight : 0.7) * ratio, globalAlpha: ends ? 0.4 + 0.6 * weight : 0.3 });
        context.beginPath();
        context.moveTo(x[a], y[a]);
        context.quadraticCurveTo((x[a] + x[b]) / 2 - 2 * share * (y[b] - y[a]), (y[a] + y[b]) / 2 + 2 * share * (x[b] - x[a]), x[b], y[b]);
        context.stroke();
      }
    }
    context.setLineDash([]);
    context.globalAlpha = 1;
  }

  /** Returns the first bend that clears all other switches, or else the one that comes closest. @param {number} a @param {number} b @param {number[]} shares */
  #clearest(a, b, shares) {
    const { x, y } = this, dx = x[b] - x[a], dy = y[b] - y[a], length = Math.hypot(dx, dy);
    const room = shares.map(() => clearance * this.ratio);
    for (const id of this.visible) {
      const along = ((x[id] - x[a]) * dx + (y[id] - y[a]) * dy) / length ** 2, off = ((y[id] - y[a]) * dx - (x[id] - x[a]) * dy) / length;
      if (id === a || id === b || !(along > 0 && along < 1)) continue;
      shares.forEach((share, i) => room[i] = Math.min(room[i], Math.abs(off - 4 * share * length * along * (1 - along))));
    }
    return shares[room.indexOf(Math.max(...room))];
  }

  /** @param {Kinds} kinds */
  ends(kinds) {
    for (const [{ colour, ring }, links] of styled(kinds)) {
      const ends = new Set(links.flatMap(({ a, b }) => [a, b]).filter((id) => this.inView.has(id)));
      if (ends.size <= maxRings) this.#stamp([...ends], colour, ring, (context, x, y, radius) => context.arc(x, y, radius, 0, 2 * Math.PI));
    }
  }

  /** A silent switch gets a diamond, and a dead one a cross. @param {Links} links */
  switches({ silent, dead }) {
    this.#stamp(silent, looks.quarantined.colour, 13, (context, x, y, radius) => {
      [[1, 0], [0, 1], [-1, 0], [0, -1]].forEach(([right, down]) => context.lineTo(x + right * radius, y + down * radius));
      context.closePath();
    });
    this.#stamp(dead, looks.cut.colour, 9, (context, x, y, radius) => {
      for (const slant of [radius, -radius]) {
        context.moveTo(x - radius, y - slant);
        context.lineTo(x + radius, y + slant);
      }
    });
  }

  /**
   * Draws a shape at each switch in view, over a dark edge while they are few.
   * @param {number[]} ids @param {string} colour @param {number} radius
   * @param {(context: OffscreenCanvasRenderingContext2D, x: number, y: number, radius: number) => void} trace
   */
  #stamp(ids, colour, radius, trace) {
    const { context } = this, shown = ids.filter((id) => this.inView.has(id)), many = shown.length > few;
    const size = many ? 0.6 * this.size : Math.max(this.size, 0.6 * this.ratio);
    for (const id of shown) {
      context.beginPath();
      trace(context, this.x[id] + 0.5, this.y[id] + 0.5, radius * size);
      if (!many) Object.assign(context, { strokeStyle: ground, lineWidth: 5 * size }).stroke();
      Object.assign(context, { strokeStyle: colour, lineWidth: Math.max(2.2 * size, 0.8 * this.ratio) }).stroke();
    }
  }
}

/** @param {Kinds} kinds */
const styled = (kinds) => /** @type {(keyof Kinds)[]} */ (Object.keys(looks)).map((kind) => /** @type {const} */ ([looks[kind], kinds[kind]]));
