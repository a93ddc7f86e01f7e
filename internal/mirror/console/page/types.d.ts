// What the mirror sends, and what the page and its painter say to each other. Only tsc reads this.

interface Chart {
  id: string; geographic: boolean;
  names: string[]; regions: string[]; roles: string[]; x: number[]; y: number[];
  a: number[]; b: number[];
}

interface Controller { name: string; site: string; release: string; phase: string; why: string; stale: boolean; version: number; convicted: boolean }
interface Accusation { id: string; controller: string; what: string; time: number; pardoned: boolean; size: number }
interface Drain { switch: number; port: string; until: number; reason: string }
interface Ends { a: number; b: number; aPort: string; bPort: string }
interface Quarantined extends Ends { why: string; planned: boolean }
interface Down extends Ends { id: number; since: number; drained: boolean }

interface Links {
  cut: string; held: string; belowFloor: string; unvouched: string;
  quarantined: Quarantined[]; down: Down[]; drainedDown: Ends[]; dead: number[]; silent: number[];
  numUsable: number; numUnvouched: number; numCut: number; numHeld: number; numQuarantined: number;
}

interface State {
  cluster: string; epoch: number; version: number; stale: boolean; why: string; age: number; now: number;
  known: boolean; quorum: number; well: number; leader: string; term: number; fatalSites: string[]; controllers: Controller[];
  promise: number; latency: { points: { at: number; p50: number; p99: number; top: number }[]; window: number };
  accusations: Accusation[]; warnings: string[]; unfiltered: string[]; drains: Drain[]; chart: string; links: Links;
}

interface RouteInfo { cost?: string; path: string[]; waypoint?: number; furtherWaypoints?: number[]; unvouched?: number[] }
interface PolicyInfo { fromRegion: string; toRegion: string; viaRole: string }
interface LinkInfo {
  aPort: string; b: string; bPort: string; cost?: number; floor?: number;
  up?: boolean; usable?: boolean; unvouched?: boolean; quarantined?: boolean; why?: string; unsteadyUntil?: string;
}
interface ServiceInfo {
  application?: string; name: string; prefix: string; from: string; fromPort?: string; fromVlan?: number; to: string; toPort?: string; toVlan?: number;
  bandwidth?: string; state: string; reason?: string; why?: string; switch?: string; port?: string; path?: string[];
}
interface ServiceChange { time: string; length: string; state: string; path?: string[]; cause: string }
interface FaultInfo { kind: string; port?: string; why: string }

interface ServicesInfo {
  services?: number; down?: number; protected?: number; unprotected?: number; spurs?: number; breaches?: number; unknown?: number;
  listed?: ServiceInfo[]; unlisted?: number; nextPage?: string; fullest?: LinkLoad[];
}
interface LinkLoad { from: string; fromPort: string; to: string; capacity: string; reserved: string; overbooked?: boolean }
interface SwitchInfo {
  name: string; region: string; role: string; flowCount?: number; links?: LinkInfo[];
  silent?: boolean; contested?: boolean; revoked?: boolean; drained?: boolean; flowsFull?: boolean; restored?: boolean;
}

// A place on the chart is drawn at (x * scale + dx, y * scale + dy).
interface Camera { scale: number; dx: number; dy: number }
interface Order { chart?: Chart; links?: Links; camera: Camera; width: number; height: number; ratio: number }
interface Painting extends Omit<Order, "chart" | "links"> { image: ImageBitmap }

declare var trustedTypes: undefined | {
  createPolicy(name: string, rules: { createScriptURL(url: string): string }): { createScriptURL(url: string): string };
};
