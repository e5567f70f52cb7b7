// Labels as text, and the choice of branches by them.

export const labelTexts = ({ labels }) => Object.entries(labels ?? {}).map(([name, text]) => `${name}=${text}`).sort();

/** Tests branches for all the labels of a text such as "state=done, rain_mm=40". */
export function hasLabels(typed) {
  const wanted = typed.split(/,(?=[^,=]*=)/).map((each) => each.trim().replace(/\s*=\s*/, '=')).filter(Boolean);
  const odd = wanted.find((each) => !each.includes('='));
  if (odd) throw new Error(`'${odd}' is no label. Write NAME=VALUE, with commas between several.`);
  return (branch) => wanted.every((each) => labelTexts(branch).includes(each));
}
