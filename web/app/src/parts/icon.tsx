const PATHS = {
  home: "M4 11l8-7 8 7v9h-5v-6H9v6H4z",
  account: "M8 8a4 4 0 1 0 8 0 4 4 0 1 0-8 0M4 21c1-4 4-6 8-6s7 2 8 6",
  trade: "M3 17l6-6 4 4 8-8M15 7h6v6",
  statement: "M6 3h12v18H6zM9 8h6M9 12h6M9 16h3",
  pay: "M7 17L17 7M8 7h9v9",
  request: "M17 7L7 17M16 17H7V8",
  withdraw: "M3 9l9-5 9 5zM6 12v5M12 12v5M18 12v5M3 20h18",
  key: "M3 15a4 4 0 1 0 8 0 4 4 0 1 0-8 0M10 12l9-8M16 7l3 3",
  back: "M15 5l-7 7 7 7",
  check: "M5 12.500l4.500 4.500L19 7.500",
  cross: "M6 6l12 12M18 6L6 18",
  clock: "M3 12a9 9 0 1 0 18 0 9 9 0 1 0-18 0M12 7v5l3 2",
};

export type IconName = keyof typeof PATHS;

export function Icon({ name }: { name: IconName }) {
  return (
    <svg class="icon" viewBox="0 0 24 24" aria-hidden="true">
      <path d={PATHS[name]} />
    </svg>
  );
}
