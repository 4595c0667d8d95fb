import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import UPlot from "uplot";

export interface Series {
  label: string;
  /** A colour of the style sheet, such as `good`. */
  colour: string;
  values: (number | null)[];
  /** Draws it as steps, which hold their value to the right (1) or to the left (-1). */
  step?: 1 | -1;
}

interface Props {
  x: number[];
  series: Series[];
  formatX: (x: number) => string;
  formatY: (y: number) => string;
  /** The axis reaches at least this high. */
  top: number;
  /** Piles the series up, from the first. */
  stacked?: boolean;
  /** The legend shows these points' values while the pointer is elsewhere. By default, the last. */
  resting?: (series: Series) => number | null | undefined;
  wholeX?: boolean;
  height?: number;
}

const FONT = '11px "Inter", system-ui, sans-serif';
const WHOLE_STEPS = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12].flatMap((power) =>
  [1, 2, 5].map((n) => n * 10 ** power),
);
const colour = (name: string) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

/** A pile is drawn from its top down, so that each lower series covers the one above it. */
function dataOf({ x, series, stacked }: Props): UPlot.AlignedData {
  const piled = (upTo: number) =>
    x.map((_, i) => series.slice(0, upTo + 1).reduce((sum, { values }) => sum + (values[i] ?? 0), 0));
  return [x, ...series.map(({ values }, i) => (stacked ? piled(i) : values)).reverse()];
}

function optionsOf(props: Props, width: number, hover: (index: number | undefined) => void): UPlot.Options {
  const axis = { font: FONT, stroke: () => colour("quiet"), ticks: { show: false } };
  const lines = props.series.map(({ colour: name, step }): UPlot.Series => ({
    stroke: () => colour(name),
    fill: () => colour(name) + (props.stacked ? "" : "1f"),
    width: props.stacked ? 0 : 1.5,
    points: { show: false },
    paths: step && UPlot.paths.stepped?.({ align: step }),
  }));
  return {
    width,
    height: props.height ?? 160,
    padding: [8, 16, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, points: { show: !props.stacked } },
    scales: {
      x: { time: false },
      y: { range: (_, __, most) => [0, Math.max(most * (props.stacked ? 1 : 1.1), props.top)] },
    },
    axes: [
      {
        ...axis,
        size: 26,
        space: 76,
        grid: { show: false },
        ...(props.wholeX && { incrs: WHOLE_STEPS }),
        values: (_, at) => at.map(props.formatX),
      },
      {
        ...axis,
        size: 48,
        space: 32,
        incrs: WHOLE_STEPS,
        grid: { width: 1, stroke: () => colour("line") },
        values: (_, at) => at.map(props.formatY),
      },
    ],
    series: [{}, ...lines.reverse()],
    hooks: { setCursor: [({ cursor }) => hover(cursor.idx ?? undefined)] },
  };
}

/** A plot whose legend reads out the values under the pointer. */
export function Plot(props: Props) {
  const box = useRef<HTMLDivElement>(null);
  const plot = useRef<UPlot | undefined>(undefined);
  const [hovered, setHovered] = useState<number | undefined>(undefined);
  useLayoutEffect(() => {
    const element = box.current;
    if (!element) {
      return undefined;
    }
    const made = (plot.current = new UPlot(optionsOf(props, element.clientWidth, setHovered), dataOf(props), element));
    const resizes = new ResizeObserver(() => made.setSize({ width: element.clientWidth, height: made.height }));
    resizes.observe(element);
    return () => {
      resizes.disconnect();
      made.destroy();
    };
  }, []);
  useEffect(() => plot.current?.setData(dataOf(props)));

  const { resting = ({ values }: Series) => values.at(-1) } = props;
  const at = hovered === undefined ? undefined : props.x[hovered];
  return (
    <figure class="plot">
      <figcaption class="legend">
        {props.series.map((series) => {
          const value = hovered === undefined ? resting(series) : series.values[hovered];
          return (
            <span>
              <i style={{ background: `var(--${series.colour})` }} />
              {series.label} <b>{typeof value === "number" ? props.formatY(value) : "–"}</b>
            </span>
          );
        })}
        {at !== undefined && <span class="aside">at {props.formatX(at)}</span>}
      </figcaption>
      <div ref={box} style={{ height: `${props.height ?? 160}px` }} />
    </figure>
  );
}
